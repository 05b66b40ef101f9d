# The cost of a tenant and of a connection

## Problem

A cluster must hold 100,000 active tenants and 100,000 TLS connections on 12 nodes of 4 GiB. That is 25,000 logs and 8,333 connections on each node, and 12,500 connections with a zone out.
These runs put all 100,000 tenants on three nodes with 64 groups, so that what grows with them stands out. They are single runs on 16 shared cores, at a load average of 50 to 150.

Creation, the status, the metrics and a restart were already cheap; [Sizing](../docs/sizing.md#tenants-and-connections) has their times. Two things were not.

## Scans of all logs

An idle node spent 23% of its event loop on three passes over all logs in each second. A visit takes 1 to 3 µs, nearly all of it cache misses. The passes ran in the tick, which pauses every shard.

| Option | Result |
|---|---|
| Skip a group that has not changed | Not built: under load every group has |
| Publish each change when it is applied | Not built: retention by age and the expiry of keys need a timer for each log |
| Spread each pass evenly over its second | Not built: a tick would still take 11 ms |
| **Visit at most 512 logs in a tick, and fold the sizes and the unlisted logs into the other two passes** | The cost no longer grows. A pass over 100,000 logs takes 10 s |

Two more events grew with the logs: the report of loads, with about 25 ms, and the update of the key index's demands after a flush, with 75 ms. Each now yields after 1,024 logs.
[The checkpoint's capture](bugs/checkpoints-pause-for-many-logs.md) remains.

These changes lowered the tick's part of the loop from 22% to about 5% at 20,000 appends/s, but no run shows a lower p99. On 8 reserved cores of a busy host, the p99 of single seconds was 9 to 194 ms before them,
11 to 289 ms after them, and 14 to 164 ms with the collector's change below. Each is one run of 25 s, without a refusal.

## The collector

With 100,000 tenants, a collection scans about 400 MB, and ran after each 96 MiB of allocation. Allowing as much allocation as a collection scans, up to 256 MiB, was tried in 43fb0b58.
At 5,000 appends/s on saturated cores it gave 4 collections in 20 s instead of 11, but 2.9 s of the collector's time instead of 3.3, and a peak of 1,082 MB instead of 741. It was not kept.

## Connections

A node of 4 GiB accepted 3,276 connections, because they had a sixteenth of the limit, while the key index had 1.8 GiB whether it needed them or not.

| Option | Result |
|---|---|
| Lower the estimate of 64 KiB | Rejected: the measured cost is over half of it before garbage, and TLS buffers grow with the messages |
| A larger fixed part | Rejected: a node with few connections would lose 1.1 GiB of filters |
| Take it from the key index if `--max-connections` is set | Rejected: the default would still refuse them |
| **Borrow from the key index while they are open** | 13,107 connections. Filters are dropped and loaded again as that budget changes |

18,000 clients of the Go SDK, each with its own tenant and token, connected to three nodes in 16 s. At 3,000 appends/s in all, on 8 cores with the clients, their p99 was 14 ms, and the largest node had 6,757 connections and a peak of 743 MB.
The host's limit of 20,000 descriptors allows 8,000, so no run has reached 13,107, or 12 nodes.

The first version lent two thirds of the index's memory above 96 MiB, although neither the stream caches, a third, nor the memtables, up to 100 MiB for each shard, shrink.
By arithmetic, a full node of 2 GiB then exceeded its plan by 36 MiB with one shard, and by 336 MiB with four, of a reserve of 352 MiB. It now lends only the rest,
so 4 GiB accept 12,800 connections with one shard, and 10,240 with four. The filters shrink a second or two after the connections open, which the reserve must cover. No run has filled both.

Clients can now raise the disk reads of random keys by opening connections. One tenant gets a quarter of the pool, which at 4 GiB is within the connections' own part.
