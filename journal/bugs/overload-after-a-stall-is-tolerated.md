# An overload by established tenants is throttled late on a noisy path (open)

**Found by** the model that wrote [the rules for noisy paths](../noisy-paths.md), whose cost it is.

**Symptom.** In the admission model, the disks stall for 150 ms and then deliver three quarters of an established load. Payments within their guaranteed rates take up to 2 s, and some are refused, for about 10 s.
Without those rules they had at most one refusal. Afterwards the busiest tenants are throttled as before.
Two hundred floods that grow past the disks in 25 s, beside a stall of 50 ms every 3 s, gave up to 1 s for 7 s, against 96 ms.

**Cause.** For its first seconds, that looks like a machine that has lost half of its speed for 3 s, on which throttling refuses payers that `--admission none` serves.

**Tried.** A byte window in place of the limit on the lag oscillated as much. Ending the noise ten times as fast under a long queue refused payers alone at four of five seeds.

**Expected to fail.** `TestOverloadByEstablishedTenantsEndsOnANoisyPath`, which requires the recovery.
