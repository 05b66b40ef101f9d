# A writer's append with two positions

**Problem.** An append has one `after_log_epoch` and `after_offset`. A writer puts its last acknowledged position there, and a caller that decides from a stream puts that of its read there.
All three SDKs sent the one with the higher offset. Across a recovery that drops a check: after a read at 1:100, a recovery to 50 and an acknowledgment at 2:120, the stale decision was stored.
Reading the code found it, and `TestWriterChecksTheCallersPositionAndItsOwn` reproduces both orders.

| Option | Result |
|---|---|
| Send the position of the earlier epoch | Exact for one recovery, but it misses a second one |
| Send the earlier epoch with the higher offset, always | Misses nothing. But an import passes a lagging position, and could fail after a recovery that lost nothing of it |
| The same, only with `expected_versions` and a caller's position (chosen first) | Misses nothing for such appends, but [a discarded position of any other](bugs/writer-checks-one-of-two-positions.md). It can refuse one although both positions have survived |
| The same always, and a second send with the later epoch if the refusal's `end_offset` covers the earlier position (chosen) | Exact, also against nodes of earlier releases. One more round trip for each writer and recovery |
| A second position in the request | Exact, but a new field for a rare case. Not built |
