# Payments miss the latency target while admission adapts

**A defect of [the rewrite of admission](../admission.md), which is not in use.** All figures are the worst p99 of a second in the admission model. [The design](../admission.md) has the reasons for the trade-offs.

| Case | p99, ms | With c141ecf | Cause |
|---|---|---|---|
| A step from idle to 600,000/s, for its first second | 300 | 79 | The capacity grows fast only once a backlog does. Faster growth stalls a throttled volume at each first flood |
| A start at twice `point_capacity` on a path with 20% steal time | 600, and 5 of 48,000 refused at one seed | Under 500 | A tenant without earlier writes shows its open loop after 500 ms, since a flood takes up to 250 ms to send its depth |
| A step to that load beside floods, with 10% steal time | Up to 600. At a few seeds in 100, some of over 40,000 are refused | Not run | The same, for small tenants that were idle |
| A delay that changes several times a second, from such a start | 1.1 to 1.7 times that without admission | 1.1 | The same |
| Established tenants double their rates, or the disks lose two thirds of their bandwidth under them | 300 to 400, for 1 to 5 s | 20, and up to 148 | A growing queue must last 250 ms to differ from a stall |
| Hundreds of closed loops that fit, and then deepen slowly | Up to 27 | 20 | They have established their rates, and each rise of the delay looks like a longer path until the fourth |
| Closed loops of depth 4 that fit, on a throttled disk that then loses 70% | 3 to 20% of the payments over 20 | Not run | Those that are backlogged keep their rates, because the backlog of an election looks the same |
| Open loops of three times the capacity start, or 1,000 floods of the payers' weight | 19 to 22 | 13 | The fast growth overshoots. Their bursts within their guaranteed rates reach the other leaders late |
| Floods whose guaranteed rates exceed the disks | 40 | 20 | Nothing lowers a guaranteed rate |

**Expected to fail.** The tests of `internal/engine/admission` that name this file.
