# Why the real-disk workloads fail on some machines

## Problem

`hollowmere` passed on one 32-core virtual machine, and was refused 30 to 40% on new ones of the same size, where a program that only replicates and fsyncs (the *roofline*) had a p99 of 4 ms.

## Measurement

The roofline overwrites 1.5 GB by default. With 10 s of retention, fairlog's twelve WALs span about 14 GB, so the roofline was also given that footprint. Each cell is one run's p99 in ms.
The runs of a column followed each other on one machine. On the new machines `hollowmere` and `flood` were cut to 50 s.

| Load | Program | Used machine | New machine A | New machine B |
|---|---|---|---|---|
| 300,000/s | Roofline, 1.5 GB | | 6.0 | |
| | Roofline, 14 GB | 7.6 | | **2,818** |
| | Roofline, new blocks | | **Collapsed after 5 s** | **Collapsed after 11 s** |
| | `hollowmere` | 11.9 | **41% refused** | **23% refused** |
| One import | Roofline, new blocks, 245 to 291 MB/s | **27.9** | | **30.2** |
| | `single-log-import` | 15.2 | | 18.2; worst tenant **21.9** |
| Floods | Roofline, 12 to 14 GB, a fixed 160,000 to 200,000/s and 100 MB/s | 9.7 | | **282** |
| | `flood` | **30.8**, with floods of 226,000/s | | **200** |

A third new machine ran the roofline at 12 GB for 16 s with 4.8 ms, so machines differ.

Machine A took about 7 GB at full speed, and then 280 to 500 MB/s for 20 s, in a cycle. The likely cause is the host's write-back cache, which absorbs a small ring
and throttles a large one. `hollowmere` needs 1 GB/s, and writes 3.4 bytes for each payload byte, so no change of layout would pass there. Background work was at its floor.

## Retained records

`fresh-disk`, in ms:

| Machine | cd4b575 | With sorted runs |
|---|---|---|
| New machine A | **23% refused** | **21% refused** |
| Used machine | p99 **28.0**, worst tenant **59.4** | p99 **33.0**, worst tenant **67.1**. Another run had **274**: a stall of 4 s, and otherwise windows of 9.7 to 21.4. With 6 to 9% steal time, **3% refused** |

Both builds met episodes of about 5 s with a p99 of 20 to 27 ms. In the traced build, single flushes then took 17 to 20 ms. Those episodes also accompany `ledger`'s miss: p99 15.9, worst tenant **23.2**.
A second, untraced run of `ledger` had a p99 of **291**, with one window of 676.

## Open

The sort gives way within a second of a delay, but a host's cache shows none until it is full. The second write may fill it sooner, and cd4b575's run had no stall of seconds.
These runs are too few to tell.

`flood` misses on the used machine while the roofline passes, although at 70% of its writes. It sorts nothing, so that is a matter of admission.
