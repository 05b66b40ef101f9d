# A new leader omitted the time in which its group committed no clock

**Found by** a model that tested the core under ordinary faults. It is fixed where a replica outlasts the fault.

**Symptom.** With a `retention_age` of 110 s, records were trimmed at 201 to 206 s after two of three nodes had been down for 90 s, or after one node had restarted 90 s into a period of full disks.
A partition of 90 s directly after an append had the same effect without a restart. One of two rolling restarts of an idle cluster delayed a trim from 65 s to 111 s.

**Cause.** A new leader continues the elapsed clock from the moment at which its own process applied the last clock entry.
A group commits none without a quorum or with full disks, and otherwise up to a second after a follower has caught up.

**Fix.** A replica that applies a reading over 1 s below its own count reports the earlier value, and the time since it applied that one. From format version 3, the leader commits a command that adds the difference
to the ages of the commits up to that value. With full disks, each term now commits its first reading.

No age becomes too high:
- Those commits preceded the replica's observation, so they have aged by all that it has counted. A delay only lowers the difference. Later commits and the clock do not change.
- Time is added once. A leader subtracts its own corrections, from the difference and from the value. It ignores an observation from before an earlier term's correction, a move or restore into the group, a recovery, or the state that it loaded.
- Independently, no age is raised above the cluster's time minus the commit's date.

On three nodes, with a `retention_age` of 60 s and two nodes down for 40 s, a record was trimmed at 61 s instead of 103 s. One from directly after the outage was trimmed at 60 s in both.

**Rejected.**
- Keeping the higher clock. Appends that were dated by the lower one would expire early.
- Adopting the voters' readings at the election. The replica that has counted the time need not vote.

**Earlier versions.**
- Subtracting a term's corrections only from the difference. The first correction can move a later commit below the second one's value. The randomized test finds that at seed 79.
- A report from every replica in every term ("Correct ages by the time that a surviving replica has counted"). Only full disks needed it. Its messages changed the simulator's random sequence, so that
  `TestRetentionWaitsForTheOperatorAfterAMetadataRecovery` and `TestMoveOnEquallySlowDisksCausesOneHandoff` failed. They fail at 4 and 2 of the script seeds 1 to 16, both with that version and without any fix. That was not investigated.

**Second fix.** The count was only in memory, so a restart of that replica lost it. Each checkpoint now has it, and a restarted replica continues it like one whose clock was paused.
An idle node writes no checkpoint, so it requests one every 5 s once a count exceeds 70 s, which no working group reaches. The rules above already make a repeated report harmless.

**Third fix.** No full disk got that checkpoint, although one that the node's own appends have filled has up to 512 MiB free. It now does while it has room for [an erasure](erasure-pauses-on-full-disk.md).
A checkpoint replaces the previous one, so the repetitions take no more space. `TestAgesIncludeAPeriodOfFullDisksWithSomeRoomWhoseReplicasRestart` shows it.

**Inherent.** No monotonic clock has measured the time in which no replica ran, or the age of commits that no running replica had. A wall clock that is ahead for good looks the same as that time.

**Open.** A disk with less room gets no extra checkpoint, because votes and trims need its space. A snapshot replaces the count, and an ignored observation adds nothing. Each only delays an expiry.
`TestAgesIncludeAPeriodOfFullDisksWhoseReplicasRestart` is expected to fail.

**Tests.** `TestAgesIncludeAnOutageThatOneReplicaOutlasts`, `TestAgesIncludeAPeriodOfFullDisks`, `TestAgesIncludeAnOutageWhoseLastReplicaRestarts`, `TestAgesIncludeAnOutageOnceWhoseLastReplicaRestartsAsAFollower`, and `age_correction_test.go` in the leader, whose randomized test disables the bound by dates.

**Cost.** A command and a peer method. Each correction visits all logs of its group, and a lagging replica sends up to one report a second. With full disks, a term takes a few more small entries from the reserve.
