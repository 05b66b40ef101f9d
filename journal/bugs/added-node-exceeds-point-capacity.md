# An added node received reservations above its capacity

**Found by** a model that tested the operator's tools.

**Symptom.** An added node took one group from each cell, with 100 MB/s reserved at a `point_capacity` of 64 MB/s.

**Cause.** `FillNode` counted only groups.

**Fix.** From format version 3 it skips a group whose reservations do not fit. A group that lacks a replica or a zone still gets the node, as a removal ignores reservations too.

**Test.** `TestAddedNodeReceivesNoReservationsAboveTheCapacity`.

**Cost.** Such a node can get fewer groups than the others, or groups that form no cell.
