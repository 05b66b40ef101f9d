# A lagging follower did not catch up while commits waited for a slow disk

**Found by** a benchmark on separate machines: one zone at 60 IOPS gave an outage of 5.9 s.

**Symptom.** In the simulator, a follower returns over a path that is 8 ms longer while another replica's fsync takes 150 ms. Its lag kept growing, and the p99 stayed above 200 ms.
If the slow replica led, its handoff also held appends for 570 ms.

**Cause.** The slow disk counted as current, so the catch-up was spare traffic. The longer path looked like a queue, which left it the least link window.

**Fix.** A catch-up is urgent also if no quorum is current without a disk that is flagged slow, and one would be with that follower. Its replay is then not abandoned for a snapshot either.
An earlier attempt used the verdict instead of the flag, and changed nothing. The benchmark was not repeated.

**Test.** `TestFollowerCatchesUpAtOnceIfCommitsWaitForASlowDisk`.

**Cost.** While another replica is flagged slow, a catch-up can fill its link, and delay other groups' commits there.
