# Memory that the plan does not cover

The parts of the memory plan add up to 27/32 of `--memory-limit`, and the Go runtime may use 28/32. Neither [the state of tenants](bugs/many-tenants-exceed-memory-limit.md) nor
[the kernel's socket buffers](bugs/socket-buffers-outside-memory-limit.md) have a part, so a node relied on its pools not being full together.

## Design

A node measures its headroom: the runtime's limit, less the last collection's live heap, the stacks, the runtime's own memory, the WAL's pages and 1/32 for garbage. Each pool of bytes may grow by that much, and the sockets get half of it.
A node with ample headroom behaves as before.

| Alternative | Why not |
|---|---|
| A fixed part for tenants | It would leave a fifth of the pools at 1 GiB with 100,000 tenants, also while those are idle |
| Divide the headroom among the pools | It would lower their capacities in ordinary runs at 256 MiB |
| Pools that shrink to nothing | A node whose tenants fill it would serve nobody. They keep a quarter, and a larger request is served alone |
| A fixed `SO_RCVBUF` | It slows distant imports, and the first window is advertised before the socket is accepted |
| Read the cgroup's counter of socket memory | It does not name the tenant |
| An interval of 100 times the last check's duration, built first | On starved processors the duration includes the wait for one, so the checks become rare when they matter |

Only the last was built. The first version also [shrank the pools of connections and calls](bugs/imports-refuse-neighbors-calls.md), and let each socket [queue 1/1,024 of the limit](bugs/imports-reset-slow-readers.md). The runs below are of that version.

## Runs

Three nodes, each in a memory cgroup of its limit, shared four cores with the generator, on a machine with a load of about 80. Each row is one run of 36 s, with
imports of 16 MB by SDK and 4 MB by HTTP, 60 floods, tails and reads of all of them, a node that is killed and catches up, and a slow disk.

| Limit, MiB | Shards | Tenants | Archive | Build | Peak anonymous MiB |
|---|---|---|---|---|---|
| 256 | 1 | 14,000 | No | Before | 237 |
| 256 | 16 | 14,000 | Yes | Before | Two killed |
| 512 | 16 | 45,000 | No | Before | Two killed |
| 1,024 | 1 | 95,000 | Yes | Before | 891 |
| 256 | 16 | 14,000 | Yes | [One budget for uploads](bugs/shards-multiply-upload-memory.md), shrinking pools | One killed |
| 256 | 1 | 16,000 | Yes | Also an account's queues at their first use, which saves 0.6 KB for each tenant at 16 shards | Two killed |
| 256 | 16 | 8,000 | Yes | The same | Two killed |
| 512 | 16 | 40,000 | Yes | The same | One killed |
| 256 | 1 | 8,000 | Yes | The same, within the new tenant limit | 222 |
| 512 | 2 | 40,000 | Yes | The same | 485 |
| 256 | 16 | 600 | Yes | The same | 212 |
| 1,024 | 16 | 99,000 | Yes | The same | 951 |

**The wrong guess** was that shrinking the pools would suffice. They were at their minimum in the runs that were still killed. A tenant takes about 8.5 KB on a node that leads and archives it, and all else about 170 MiB,
or 200 with 16 shards. So the tenant limit had to fall too.

In such cgroups, all 81 behaviors of `neighbor` at 1 GiB, and 13 at 256 MiB with 600 connections, had no kill and no failed call of the other tenant. Anonymous, socket and kernel memory together peaked at 683 and 222 MiB.

## Cost

At 30,000 appends/s of 700 bytes and a limit of 512 MiB, three alternating runs took 88.2, 88.0 and 88.2 µs of CPU for each before, and 87.4, 88.1 and 87.1 after. The limit on unsent data [does not slow large reads](bugs/imports-reset-slow-readers.md) on loopback.
An append reads its pool's capacity with an atomic load. A check makes one system call for each socket, in an interval of at least 50 µs for each.
