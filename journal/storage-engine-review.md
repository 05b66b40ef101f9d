# Review of lazy checkpoints, shared key filters, overlapped flushes and shared loops

A model that wrote none of them read the code, and tried the likeliest way to break each. It found no loss and no wrong answer.
The runs are at commits from d97c4248 to 5422f612. The machine was heavily loaded, so they say nothing about speed.

## What was tried

| Mechanism | Likeliest failure | Method | Result |
|---|---|---|---|
| Lazy copies of logs | A writer that bypasses `PrepareChange` | A temporary build copied each page at its snapshot too, and panicked if the lazy copy differed. It ran the tests of storage and the lifecycle, the simulator's short scripts, its recoveries with 3 shards and 60 seeds, 800 seeds, and one `fairlog check` | No difference |
| The same | The tests would miss one | Each of four calls in `logstore` was removed | Each removal fails a test |
| Shared key filter | A false negative | 600 seeds of a model test that marks keys before and after flushes, failed flushes, merges, drops, erasures, budget changes and crashes | None. **No earlier test of marks or filters failed when the filter omitted a flush's second memtable** |
| Writes ahead | A flush that syncs before such a write | The 800 seeds had thresholds of 64 and 128 bytes, so jobs overlapped 2,379 times. A new test stalls one of three jobs | Nothing lost. **No earlier test of the package failed when a flush did not wait for those jobs** |
| One checksum for each entry | Damage in memory gets a valid checksum | A temporary build flipped one bit of one entry after its fill, on three processes | Both followers refused it, and the read-back was right. Some appends waited 1.6 s. Two new tests cover the WAL and the frame |
| Loops on the posting goroutine | A loop runs inside another, and deadlocks in a pause | A temporary build panicked in `PostAndRun` below a batch | Never, in the four checks with short intervals below |
| Serialized compute jobs | A job never starts | Reading, and those four checks | The wait ends after 20 ms, whatever the running job does |
| Huge pages, divided memtables | RSS above `--memory-limit` | 256 MiB, floods, imports, a stalled disk and a pause, for 25 s | Peaks of 245 to 253 MiB with 5 and 9 shards at 5422f612, which has huge pages, and 244 to 248 before them |

Not tested: lending to tens of thousands of tenants, RSS over the hours in which the kernel collapses pages, and the rewrite after `ENOSPC` beside a
write that is stalled. The last one is run, but the test still passes if the rewrite does not wait for that write.

## Checked histories

Each had an archive, 8 groups and 12 tenants, and passed. *Short intervals* are a checkpoint every 40 ms whose job starts 20 ms late, memtables of 64 keys, and a comparison of each stored state with that at its capture.

| Seed | Build | Shards | Memory | Faults | New appends; duplicates |
|---|---|---|---|---|---|
| 8501 | Unchanged | 5 | 256 MiB | All, 120 s | 53,471; 12,003 |
| 8502 | Short intervals | 3 | 256 MiB | All, 150 s | 70,198; 15,949 |
| 8503 | Short intervals, race detector | 5 | 1 GiB | All, 150 s | 9,176; 2,048 |
| 8504 | The same, with TLS | 1 to 9, drawn at each start | 1 GiB | Kills, wipes, moves and 4 recoveries, 150 s. 106 moves between shards | 6,578; 1,417 |
| 8505 | Short intervals, both copies | The same | 256 MiB | Those, disk faults and 3 recoveries. 170 moves between shards | 46,293; 8,967 |
| 8506 | Unchanged, with TLS, at 5422f612 | 5 | 256 MiB | All, 90 s | 33,743; 7,223 |

Of seeds 8,500,001 to 8,503,000, one failed: 8502075, by [an open bug](bugs/new-group-doubted-after-two-restores.md) that none of these mechanisms causes.

## Wrong guesses

- A first test of the writes ahead drew the timing at random. It passed with the defect, because a later fsync covered the late write before the crash. Only a stalled job shows it.
- That test also failed one write in ten for ever, and expected progress within 2 s. A rewrite of many frames then seldom succeeds, so 9 of 100 seeds timed out. All passed once the fault ended.
