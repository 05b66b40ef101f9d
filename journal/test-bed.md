# The test bed for isolation and request paths

## Problem

Admission passed on the bench's disk model and failed on kernel-throttled disks of the same nominal limits. The model was a FIFO queue, whose delay grows
with its length, and that is what the controller assumes. A capped volume has no delay until it stalls. On shared machines, the payments alone varied so much
that no absolute limit meant anything. The bench also had no client but the batching SDK.

All figures are from four cores of a busy 32-core host, shared by three nodes and the generator, with the admission of c141ecf. Latencies are the p99 in ms.

## The token-bucket disk

The model's limit on operations was already a token bucket, but one that refills continuously, so a saturated disk was again a FIFO queue. Linux grants
100 ms of budget at once. `vfs.Throttle` does that, for bytes and operations in the bench and for bytes in the simulator.

| `flood-alternating.yaml`, 3,000 IOPS | Alone | Beside floods, each run | The neighbors' MB/s |
|---|---|---|---|
| Kernel, 125 MiB/s | 5.8, 10.0, 9.3 | 57, 31, 29 | 88, 81, 96 |
| Token bucket, 125 MiB/s | 6.1, 5.1 | 62, 66 | 102, 100 |
| FIFO model, 125 MiB/s | 6.6 | 20 | 93 |
| Kernel, 75 MiB/s | 8.9 | 52 | 56 |
| Token bucket, 75 MiB/s | 4.1 | 76 | 54 |
| FIFO model, 75 MiB/s | 6.0 | 17 | 53 |

On six quiet cores, the kernel's throttle had given 70 to 76. Four cores barely saturate a disk of 125 MiB/s, and the loop device needs CPU too, which probably
explains the runs with 31 and 29. So use six cores or a lower limit. The token bucket reproduces the failure and is at least as harsh as the kernel. Unlike
`scripts/throttled-bench`, it also charges reads.

## Baseline of `isolation.yaml` under `scripts/throttled-bench`

One run each. All fail, and no payment was refused.

| Variant | Pairs | Alone | Beside | Worst tenant | The neighbors' MB/s | Weights of 3:1 gave |
|---|---|---|---|---|---|---|
| None | 8 of 10 s | 4.8 to 10 | 29 to 58; median pair 50 | 63 | 98 | 2.75 |
| `degraded-disk` | 2 of 10 s | 7.1, 6.9 | 45, 78 | 87 | 42 | 2.8 |
| `depth-32` | 2 of 4 s | 6.7, 5.1 | 59, 67 | 88 | 103 | 1.2 |
| `slow-zone` | 2 of 4 s | 7.6, 9.2 | 29, 33 | 37 | 90 | 3.0 |

The other variants have not been run. Their goodput floors are estimates. The variants of `other-neighbors.yaml` ran only at 1% of their load, on three nodes
with starved processors. There the wiped node of `catch-up-readers` did not refill within 20 s beside the readers, which was not examined.

## Pairs

- The order is a seeded shuffle in which half of the pairs start with the neighbors. Independent draws could give eight of one order, which a drift would bias.
- A drain follows every period with neighbors, also before another such period, so that each has a start of floods.
- Periods are whole seconds, so the existing histograms of each second suffice, and shards merge as before.
- The absolute keys cover only the periods with neighbors. Over the whole run, a p99 would be their p98.
- Variants are overrides of the YAML tree. The edited text becomes the run's source, so `bench merge` still needs nothing else.

## Unary clients

`unary.yaml --tls`, 512 closed loops, one run each:

| Protocol | Appends/s | The nodes' µs per append | The generator's µs | Reads/s | Lookups/s |
|---|---|---|---|---|---|
| gRPC | 31,900 | 91 | 31 | 28,000 | 32,200 |
| HTTP | 29,300 | 98 | 37 | 27,800 | 26,100 |
| The SDK's protocol | 49,200 | 49 | 28 | | |

One tenant with 256 gRPC calls in flight got 5,900/s.

The first HTTP client opened a connection whenever none was idle. An open loop of 10,000/s then collapsed to 185/s, with 2.9 of the 4 cores in the generator,
presumably in TLS handshakes. One dial at a time for each client still gave 6,600/s at a p50 of 487. Two connections for each client give 10,000/s at a p99 of 9.9.
Stock clients without a bound on their pools could cause such a collapse, and the nodes' part in it was not examined.

## The cost of a tail

The report subtracts the cost of the writes, which it takes from the seconds without a tail. At a fixed rate that gave -2.7 µs per record at 30,000/s, and 56 at 2,200/s:
the event loops spend whatever CPU is idle on smaller batches, so a tail on full cores only displaces that. With a closed loop, the variant `saturated`, it gave 12.6
beside 16.7 per write. The tail's pages are larger there, so that is a lower bound for a live tail.
