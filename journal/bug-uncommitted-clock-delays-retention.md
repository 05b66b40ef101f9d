# A new leader omits the time in which its group committed no clock

**Found by** a model that tested the core under ordinary faults. It is open.

**Symptom.** With a `retention_age` of 110 s, records were trimmed at 201 to 206 s after two of three nodes had been down for 90 s, or after one node had restarted 90 s into a period of full disks.
A partition of 90 s directly after an append had the same effect without a restart. One of two rolling restarts of an idle cluster delayed a trim from 65 s to 111 s.

**Cause.** A new leader continues the elapsed clock from the moment at which its own process applied the last clock entry.
A group commits none without a quorum or with full disks, and otherwise up to a second after a follower has caught up.

**Options, none tried.** A replica must not keep the higher of its own and the committed clock, because appends that were dated by the lower one would then expire early.
A new leader could adopt its voters' readings before its first own, which changes the peer protocol. Clock entries on full disks would use the reserve.

**Test.** `TestAgesIncludeAnOutageThatOneReplicaOutlasts` is expected to fail.
