# Tests that were replaced after the first release

A model that had not written the changes compared each test that is in cd4b575 and not in f2603d5 with its successors.
The verdicts are model-labelled, and come from reading unless they say otherwise. [history-checks.md](history-checks.md) has the server's and the SDK's tests.

| Removed or changed | Still promised | Verdict |
|---|---|---|
| Copy detection and sentinels (4 in `storage`) | No: the restart rule needs no detection | Rightly removed. The directory lock keeps its test |
| Old disks, and two zones after a power loss (4 in the simulator, 1 in `replica`) | Yes; two zones now need a confirmation | Stricter: with and without a reboot, and with restarts during the wait |
| The witness registry | Yes | **Weaker:** nothing covered a delayed lower position, or a second disk. Restored, and passes |
| The slowness detector and the evacuation plan (2) | Yes, by the [one verdict](leader-health.md) | **Weaker:** commit delays had one constant case. Restored, with three differences below |
| Filter budget and time-ordered keys (2) | Yes | As strict, and over 80 flushes instead of 3. A budget of 1 byte is no longer tried |
| Compaction of expiring and of young data (2) | No: data that outlives the sort horizon is copied once | The successors bound that at 1.1 copies, and at none for 10 s of retention |
| The restart reserve; an empty snapshot response; voters of a joint configuration | Yes | As strict or stricter |
| The recovery test of 0a0e337 | Yes | Stricter. The added delay creates its precondition, which it now asserts. The expected answer is the same |
| The pacer's headroom (3) | No | Rightly removed with the mechanism |
| The pacer's floors and read limit (4) | Yes | **Weaker:** no test of reads that delay a few percent of flushes, or of the floors of reads and maintenance |
| The pacer's token bucket | Yes | **Weaker:** 1% of stalled time instead of 0.5%, and the bound is the limiter's own constant |
| Inherited rates, the surge state, headroom and band changes (7 in `admission`, 1 in the simulator) | No | Rightly removed with their mechanisms |
| Weights, floods, imports, chains and uncured delays (11 in `admission`) | Yes | Wider, with three leaders, but they bound the p99 where the old ones bounded the maximum |
| Seven more in `admission` | Yes | **Weaker,** see below |

## Admission's lost cases

- Payers beside imports in the first second after one replica turns slow, stops or is cut off. The successors check either payers or imports.
- Windows that return to zero after a load.
- A 30 KB in-share append as floods start.
- A busy payer's backlog at a new leader, which had to end within 300 ms.
- A small item behind one large item of each flow.
- Bulk appends beside a point limit.
- The retry hint of a new backlog.

Three bounds of the new tests were loosened later: the first second of a step from 40 to 100 ms, the goodput under an uncured delay from 60% to 50%,
and the imports of two leaders from within 1.5 times to within 2.

## The old slowness cases, run against the new verdict

| Case | cd4b575 | Now | Decision |
|---|---|---|---|
| 10 ms against 4 | Slow after 6 s | After 8 s | Follows from the documented formula, and is within the latency target |
| A stall in each second | Never slow | Slow | A leader that stalls for a quarter of the time misses its p99. The test has a stall every 2 s, which moves nothing |
| One peer leads nothing | Never slow | Slow after 1.25 s | Better: the idle peer's path delay is now measured |
