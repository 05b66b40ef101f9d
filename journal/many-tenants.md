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

## Connections

A node of 4 GiB accepted 3,276 connections, because they had a sixteenth of the limit, while the key index had 1.8 GiB whether it needed them or not.

| Option | Result |
|---|---|
| Lower the estimate of 64 KiB | Rejected: the measured cost is over half of it before garbage, and TLS buffers grow with the messages |
| A larger fixed part | Rejected: a node with few connections would lose 1.1 GiB of filters |
| Take it from the key index if `--max-connections` is set | Rejected: the default would still refuse them |
| **Borrow from the key index while they are open** | 13,107 connections. Filters are dropped and loaded again as that budget changes |

Clients can now raise the disk reads of random keys by opening connections. One tenant gets a quarter of the pool, which at 4 GiB is within the connections' own part.
