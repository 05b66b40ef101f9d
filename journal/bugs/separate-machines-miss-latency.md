# Clusters on separate machines miss the latency target (open)

**Found by** the models that measured [separate machines](../separate-machines.md), [larger clusters](../scale.md) and [where the time goes](../time-breakdown.md), on noisy hosts with a network in software.

| Load | Symptom | Cause |
|---|---|---|
| Floods, where the links are the limit | The median payment takes 34 to 90 ms, against 19 to 38 without them | The windows follow a baseline that the floods raise |
| The same, after a stall of the one fast path | The busiest payers wait for seconds in the SDK, and are refused while floods are served | Admission holds payers for the floods' queue, and one leader's window can starve |
| A slow zone | A p99 of about 190 ms, also with `--admission none` | The link between the two fast nodes [stalls](../link-stalls.md) for 3% of the time, also for a plain TCP connection |
| A second node of a triple has 40% steal time or more | Seconds, with refusals and lost leaderships. One such triple in 16 sets the p99 of 48 nodes | The group stores less than it is offered. A leader with a [limited link](../link-priority.md#not-solved) sends to both followers |
| 2,700 clients, on generators with up to 47% steal time | The busiest payers wait for seconds in the SDK | Not traced |

**Fix.** [The rules for noisy paths](../noisy-paths.md) remove the causes of the first two rows in the model. Before them, the backlog of a stall was served in the in-share band, and [shards divide the least rates](../separate-machines.md#shards-let-floods-raise-their-own-limits).
The [balancer](../separate-machines.md#the-balancer) now moves tenants away from a slow node, which was tested only in the simulator.

**The last runs** were [on 5fff841c](../separate-machines.md#the-release-on-separate-machines), and none passed the paired limit. With 4 to 5% steal time on the leading nodes, no payment was refused, and the p99 beside floods was 112 ms.
With 15 to 21% it was 2 to 2.7 s, and up to 0.12% were refused while floods were served. With 62% on one node, 31% were refused. On 12 nodes, floods still raise the median from 26 to 69 ms.

With a node at half speed or two slow replicas, the model still refuses payers at about one seed in six, where `--admission none` does not.

**Tests.** `TestFloodsAddLittleDelayToAPathThatPayersLoad` has the first row, `TestPaymentsAreNotRefusedBesideFloodsWhileTheCapacityVaries` the second, and `TestPayersAloneOnNoisyMachinesAreAsFastAsWithoutAdmission` the fourth. Each fails without those rules. The others need [separate machines](../../docs/performance.md#separate-machines).
