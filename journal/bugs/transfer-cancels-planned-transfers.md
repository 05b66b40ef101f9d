# Each leader transfer could cancel the planned ones

**Found by** a model that ran the simulator's scripts at other seeds. `TestRestartedNodeRegainsItsLeadershipsWithinSeconds` failed at 4 of the seeds 25 to 64, with as few as 3 of 30 leaderships after 5 s.

**Cause.** A node told its peers that it was not stable whenever a tick found one of its groups without a leader, as it is during each transfer. The peers then dropped their planned transfers to it, and planned again 2 s later.

**Fix.** That status has the grace period of 1 s for an election that `/readyz` has. The script passes at all of those seeds.

**Cost.** A node can get a leadership or a tenant during the first second in which another of its groups has no leader.

**Test.** `TestFollowerStaysStableDuringTheTransfersOfItsGroup`.
