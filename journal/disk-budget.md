# Budgets for disks with token buckets

## Problem

A capped volume is fast until its bucket is empty, and then serves nothing. At 3,000 IOPS in slices of 100 ms, where a write and its flush count as two, a probe that flushed
continuously stalled for 74 to 78 ms ten times a second. At 1,250 flushes/s it never did. A controller of the mean delay hardly sees that, and the WAL never slows down by itself.

## Decision

The pacer keeps a budget of bytes and one of operations, and for each learns the total rate above which flushes stall. Asking the operator for the volume's limits was rejected:
burst credits change them.

One node on a real capped disk, with the payments' p99 in ms. Steal time reached 22%.

| 15,000/s; operations are scarce | p99 |
|---|---|
| cd4b575 | 32.6, 84.0 (uncapped: 6.7) |
| Sorted runs, so the WAL reuses its blocks | 16.1 (5.5) |
| Also spacing flushes (6d3093d) | 7.2, 8.2 (4.6, 7.4) |
| a48d512 and 54eab55 | 9.5, 5.4, 14.2; the last had one unexplained second of 307 |

| 60,000/s on 100 MiB/s; there is no room for the sort | p99 |
|---|---|
| cd4b575, which does not sort | About 6; 11.6 |
| Sorted runs with only the delay budget | About 30 |
| A learned byte limit whose growth accelerates | 17.2, with two bad seconds in every 11 |
| A limit that grows by 1% a second (a48d512) | 9.0, 28.5 |
| The same, restored at once if stalls double without it (54eab55) | 8.4, 8.4, 5.3, 8.2 |

A limit is dropped when it does not reduce the stalls. In the run of 28.5 ms, host noise probably caused that, for 40 s.

## The byte limit slowed catch-up

On a quiet host, f5cb062 twice failed to catch up in `tail-catch-up-iops` (p99 13.0 and 8.6 ms). One noisy second had set a limit of about 200 MB/s on a disk of 500.
Counting held buffers had also let a brief view empty the WAL's cache, which skipped sorts. Since a2c2fa7 reads obey the limit only after stalls in two consecutive seconds.
On a loaded host it then caught up once in 6.9 s (p99 35.6), and **once not at all** (24.6). The capped disk was not measured again.

## Open

Noise can also lower the limit too far. Two of the last four runs wrote only 77 MB/s of the 105 that the disk allowed, and growth takes half a minute to undo that.
The pacer has about a dozen tuned numbers.
