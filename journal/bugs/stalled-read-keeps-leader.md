# A leader whose reads stalled kept its groups

**Found by** a model that tested consensus.

**Symptom.** While a stalled node received no new write, reads and retries of stored keys timed out, and the status listed no problem.

**Cause.** The only measure of a disk was the WAL's write delay.

**Fix.** The store times each running read and open (`storage/read_stall.go`). From 250 ms on, the oldest counts as the disk's delay, and the status reports
`slow_disk` with its age. Timing whole jobs was rejected: they consist of many reads, so heavy reading would move leaders from node to node.

**Test.** `TestLeaderWithAStalledReadIsReplaced`, with a new simulated fault that stalls only reads.

**Cost.** Two mutex operations and a clock reading for each disk read. The handoff starts about 0.65 s after the read.
