# A catch-up lost its buffer, or never drained it

Found by models: the first four by reading [the design](../out-of-order-catch-up.md), the last two on real processes. **Fixed,** except for [two cases](#what-remains).

**Symptom.** From about half of the disks' bandwidth, a follower did not catch up until the load fell.

| Cause | Fix | Test, and its result before |
|---|---|---|
| The follower discarded a buffer that spanned a quarter of its free space. The next gap was longer | It discards one only when its space is nearly low. If the leader's own quarter is exceeded, one snapshot replaces the replay | `TestCatchUpEndsAlthoughItsBufferExceedsAQuarterOfTheFreeSpace`: not in 26 s; now 12 |
| It discarded all buffers while an erasure was 10 minutes old. That erasure waited for the buffer | Only a buffer in the erasure's segments, and only 12 hours after the oldest drop | `TestOverdueErasureKeepsTheProgressOfACatchUp`: not in 60 s; now 50 |
| A restart discarded the buffer | Checkpoints list its blocks, and write an open one from 1 MiB of payload | `TestRestartOfAFollowerKeepsItsBufferedEntries`: the lag rose from 12 to 150 MB |
| Out-of-order entries needed format version 5, which a rolling upgrade reaches last | They need a follower that supports it. No earlier release opens that directory anyway | `TestCatchUpBetweenUpgradedNodesEndsBeforeTheFormatVersionIsRaised`: not in 26 s; now 13 |
| All groups drained together, so all caused summaries until the end. With headers of 3.5 KB on records of 500 bytes, the follower wrote 6 MB/s of summaries and read 4.5 | The order of the WAL applies only to the blocks from before the drain. Then the groups end one after another | `TestDrainEndsAlthoughSummariesAreAsLargeAsTheirEntries`: not in 60 s; now 41 |
| During an erasure, only the leader kept the entries of a lagging follower. Beside deletions and moves, a handoff therefore caused a snapshot | Every replica keeps them, unless a member has been silent for 30 s | `TestSuccessorKeepsTheEntriesOfALaggingFollowerDuringAnErasure`: one snapshot |

A buffer can now outlast a confirmed loss of committed entries. So a replica discards the blocks from before a `SkipTerms` (`TestSkippedTermsDiscardTheBuffer`). A review found that it needs only `minTermJump`, because the member that skips can start from an earlier term (`TestTermsSkippedFromAnEarlierTermDiscardTheBuffer`).

**Cost.**

- A catch-up can use its follower's disk until that is nearly low.
- The follower's erasure waits for its catch-up, for up to 12 of its 24 hours. That of the third replica waits for up to 10 minutes, like the leader's.
- A checkpoint has about 35 bytes for each block, which covers 1,000 appends, or at least 1 MiB.

## What remains

- A leader of 2c5a5ba7 sends only the pass, so the first node of a rolling upgrade catches up only below half of the disks' bandwidth. So does the second in the groups that the third leads. No change to this release can help.
- A follower that is nearly low on space has no room for a buffer, so it too gets only the pass. `TestCatchUpEndsOnAFollowerThatIsNearlyLowOnSpace` is expected to fail.

## Other runs that did not converge

A tester's runs with faults during catch-ups, repeated once each on the build before these fixes, two at a time on 5 cores:

| Run | Result |
|---|---|
| Imports of 130 MB/s, and a link of 16 MB/s to the follower | Repeats. The follower's link is slower than the log, and imports do not wait for one slow replica (`TestImportsDoNotPauseForAFollowerThatCannotKeepUp`) |
| 1,024 groups with large headers | Repeats: the drain above. Now it gains, but slowly on its saturated disk of 18 MB/s: 121 groups remained after 120 s, against 1,012 after 60 s before |
| 2,048 groups with large headers | Repeats, with saturated processors. It gained in its last 6 s. A scan of all replays for each follower was quadratic, and is gone |
| Disks of 12 MB/s with an archive, deletions and handoffs | Repeats: the handoff above, after a replay that took 37 s on saturated disks |
| A wipe with 2,400 tenants, moves and an archive | Ended after 70 s: [its keys](snapshot-waits-for-round-trips.md) |
| Two runs on kernel-throttled disks | Ended after 23 and 40 s |
| Two runs that had exceeded 256 MiB | At most 220 MiB |
