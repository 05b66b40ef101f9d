# On links with jitter or a long round trip, a catch-up hardly gained

Found by a model that ran 12 machines at 300,000 appends/s, with round trips of 3 to 20 ms. **Fixed** in the simulator; those machines have run [only an earlier version](../out-of-order-catch-up.md#what-remains), which was not enough.

**Symptom.** After a partition of 12 s, the lag shrank by 20 to 35 MB/s on nodes that were half idle. The next fault stopped the groups for 9 s.

**Causes.**

1. The [link window](../link-priority.md) compared each round's delay with the lowest ever, plus 5 ms. With jitter most rounds exceed that. A cut is the whole ratio, growth was 1/32, and the allowance for noise was reset by the outage. So the window stayed at 16 to 500 KiB.
2. Growth was the ratio of that limit to the delay, which is near 1 on a long path.
3. A catch-up had 1 MiB in flight to a healthy disk, the network's part included. That is 33 MB/s at 30 ms.

**Fix.** Each link keeps the mean and the deviation of its delay from rounds without spare bytes, and spare bytes may add that mean and eight deviations. Without a queue the window grows by half in each round.
The catch-up's window also has twice its rate times the round trip.

`TestCatchUpMatrixOfNetworks` has links of 100 MB/s, 50 MB/s of appends and an outage of 8 s, so the limit is 2.7 s. The jitter is exponential in each direction, and changes every 100 ms. Times are for 1 and 4 shards, in one run each:

| Round trip, mean jitter | Before, s | Only the third fix, s | All, s |
|---|---|---|---|
| 5 ms, none | 4.5, 4.1 | 5.2, 3.9 | 3.2, 4.6 |
| 5 ms, 4 ms | 29.7, 9.5 | 22.9, 9.5 | 3.4, 3.6 |
| 20 to 40 ms, none | Over 30 | Over 30 | 4.9, 4.9 |
| 20 to 40 ms, 4 ms | Over 30 | Over 30 | 4.6, 5.0 |

On the long path, the window's growth from 16 KiB takes about half of that. With links of 30 MB/s, a round trip of 15 ms and that jitter, four seeds took 1.6, 1.9, 2.2 and 4.1 times the limit; the last was not traced.

A catch-up that a quorum waits for has no such window: it took 1.14 to 1.26 times its limit before the fix too.
So the 42 MB/s of that case on the 12 machines have another cause, which was not found. Their tunnels or the earlier reads of the WAL are candidates.

| Not kept | Why |
|---|---|
| Jitter from all rounds with the least window | On a saturated link the window causes that jitter: payments had a p99 of 28 ms instead of 14 |
| A high percentile that the probes of the noise also move | The lowest delay of a probe pulled it down, and three of four cases on the long path did not end in 30 s |
| Four deviations, of samples up to the latency target | The long path took 5.9 to 8.0 s, and the links of 30 MB/s 17.6 s at the seed that now takes 10.9 |
| A higher weight for a link's first samples | It saved 2 s at that seed, but a saturated link had a p99 over 20 ms at 2 of 8 seeds instead of none |
| The mean as an absolute delay | A first ping that timed out made it 1 s |

**Cost.** A link that has jitter and is also saturated gets a longer queue, of up to eight times the jitter that it had before the catch-up. A follower that is spare from its start is never measured.

**Test.** `TestCatchUpUsesTheBandwidthOfLinksWithJitter`.

## A shard without samples

Found by a model that ran that test at other seeds: 5 of 15 took 3.1 to 6.8 times the limit. **Fixed:** 20 seeds take 1.4 to 1.6.

Each shard has its own window, whose means start at 0. A shard that leads no group gets one sample a second, so it assumed a tenth of the jitter after its node had run for seconds.
When it then took over a group, its window stayed below 400 KiB. Each second, a window now adopts the means of the node's other window on that link with the most samples (`TestIdleShardAdoptsTheUsualExcessOfItsLink`).
The p99 on a saturated link is unchanged at 15 seeds. A node that has led no group at all still needs about a minute.
