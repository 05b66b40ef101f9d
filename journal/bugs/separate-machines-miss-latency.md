# Clusters on separate machines miss the latency target (open)

**Found by** the models that measured [separate machines](../separate-machines.md) and [larger clusters](../scale.md), on noisy hosts with a network in software.

| Load | Symptom, p99 in ms | Cause |
|---|---|---|
| 300,000/s on 12 machines | 30 to 90, and 2.2 s after the step in load | Probably steal time |
| The same with imports and a slow zone | 228, 225, and once 5% refused | Each commit waits for one particular machine. The refusals were not traced |
| Floods and a slow zone | 67 to 145, where cd4b575 had 42. With capped disks 4,227, and refusals | Admission does not see a queue on a client's link |
| 48 and 96 nodes, from 1.2 million/s | Over 4 s, and 68,000 to 222,000 refusals in 10 s | Probably the slowest machines |
| One replica out, and another slow; a leader with a [limited link](../link-priority.md#not-solved) | Refusals, and 6 s of queue in the SDK | The group stores less than it is offered |
| `hot-triple` | Balancing ended 29% and 55% from the mean, with 15,780 refusals | Probably, a node that is catching up takes part in no move |
| No fault | Followers fell behind, and needed snapshots | [Three causes](../catch-up-cost.md#noisy-machines) are fixed in the simulator |

**Fix.** None. The outage of [a lagging follower beside a slow disk](lagging-follower-beside-slow-disk.md), from the same runs, is fixed in the simulator. No run was repeated.

**Tests.** None: these need 12 machines or more. [Performance](../../docs/performance.md#separate-machines) has the method.
