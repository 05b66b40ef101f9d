# One reservation took every other guarantee to 0

**Symptom.** `tenant update a --reserved-rate 64MB` succeeded. Its neighbors' guaranteed rate fell from 32 MB/s to 0, and the status had no problem.

**Cause.** Reservations could add up to all of `point_capacity`, and the weights divide the rest.

**Fix.** From format version 4 they can take three quarters, so no guarantee falls below a quarter of its weight's part. One function gives that limit to creations, updates, moves, drains, new nodes and a lower `point_capacity`.
The removal of a dead node is never refused, and earlier reservations are kept, so the status reports `overbooked`.
A warning alone was rejected, since the guarantees are gone before anyone reads it. The quarter is a choice, not a measurement.

**Test.** `TestReservationsLeaveTheOtherTenantsAGuarantee`.

**Review by another model.** A reservation of 60 MB/s from c141ecf survived the upgrade with `overbooked`, and could be moved and lowered. Its restore was refused with the limit, and succeeded after a raise of `point_capacity`. On six processes, a move, a drain and a lower `point_capacity` were refused beyond the limit, and the drain succeeded after a raise. Not tried: automatic moves.
