# Shares on a throttled disk that slows down

## Problem

1,000 payers with a Zipf skew of 1 write 20 MB/s beside 20 floods, on kernel throttles of 80 MB/s that have 22 MB/s for 4 s. c141ecf refused no payment, and 858226d1 refused 261 to 1,284.

## Cause

A trace of each disk's budget and of the largest share showed two parts.

1. Most refusals came **after** the disks had recovered. The lowered limit stayed for 5 to 10 s, so the grant was at its minimum and the fair rate was 20 KB/s.
   The busiest payer, which writes 2.7 MB/s, had a retained share of 5.5 MB/s, but the bound of 8 times the fair rate left it 0.5. Its backlog passed the client's timeout of 5 s on a disk that was three quarters idle.
2. The calibration takes half of the slow disk for 1.3 s, and some appends of that payer wait for over a second.

## Decision

A grant is 85% of a limit that may be outdated, so a fair rate that follows from it is no evidence that the disk is full. It no longer bounds a retained share. Only an overload does.
So that shares which do exceed the disk still decay, no interruption counts during an overload, or for a share above that bound.

| Version | Payments refused in each run | `flood-ramp.yaml`: the p99 of its two worst seconds, in ms |
|---|---|---|
| 858226d1 | 1,284 | 20 to 49, and 27 to 50, in 8 runs |
| No fair rate bounds a retained share | 194. In the model, FIFO disks that slow down had 773 ms | 35 for the whole run |
| Only after an outage, and with one calibration writer | 0; **351; 1,793** | |
| An overload shortens the retention as an interruption extends it | 0, 22, 27 | 9.5 and 13.6 for the whole run |
| The same with one calibration writer | 0; **1,760; 2,814** | |
| No interruption counts for 5 s after an overload | 0, 1, 15 | 24 to 31 |
| None counts for a share above the bound | 1, 40, 170 | **51 to 74**, and 11 to 73 |
| **Nor during an overload** | 0, 3, 20, 42, 55, 104, 141, 150, 157 | 22 to 27, and 13 to 31, in 8 runs |
| That, but a share above the bound still has the in-share band after an outage | 0, 2, 5, 9, 18, 19, 76, 258 | The worst tenant had **25 to 35** in 6 runs, against 14 to 19 in 3, and 21 to 39 in 4 of 858226d1 |

The version in bold needs no constant, and a flood that pauses cannot renew a share above the bound. Three nodes and the generator shared three or four cores.

**Wrong guess:** fewer calibration writers would leave the payers more. They did, but the limits came out up to 13% low, so overloads lasted longer.

## Reverted: a retained share is bounded again

An independent test by another model found that tenants can obtain the exemption themselves. On kernel throttles of 125 MiB/s, 12 tenants write 77 MB/s for 6 s and pause for 4 s.
Then they resume as closed loops, together with 150 floods and 3 imports, beside 4,000 payments a second. Nothing waits at that instant, so the pause retains their whole shares for 32 s.
Their backlogs need no grant, and an overload bounds their shares only while it lasts. Without the pause, the first stalls retain them for about 12 s.

| Version | The 12 tenants, MB/s | Floods | Imports | Payments' p99, ms | The same without the pause | Payments refused in the problem above |
|---|---|---|---|---|---|---|
| 858226d1 | 11 | 49 | 20 | 37 | 10; 55; 21; 30 | 0, 724, 627 |
| 5fff841c, with the exemption | **115** | **4** | **2** | **68** | 42; 35; 12; 56 | 214, 38, 8 |
| 5fff841c without it | 28 | 48 | 17 | 27 | 10; 53; 21; 35 | 1, 91, 21 |

Each figure is one run on 2 to 4 cores of a busy machine. A second run on a quieter machine had a p99 of 6.0, **76** and 5.1 ms in the order of the rows.
With only 10 floods, the 12 tenants stay within 8 times the fair rate. 858226d1 and c5dbbbe7 then both gave them 73 MB/s and the imports 6, at a p99 of 24 and 20 ms.

The exemption is removed, with the condition that kept such a share from being extended.
Excluding only pauses would leave the case without one. That no interruption counts during an overload remains, and so does the bound on a share's growth.

## Open

[The first part](bugs/outdated-disk-limit-cuts-shares.md) is open again.

The second part remains: where a run was examined, its refusals fell in the second and third second of the loss. The payers and the floods' guaranteed rates then exceed the disk, and `--admission none` has a p99 of 1.2 s without a refusal.

A disk that stays far below the shares [is not recognized](bugs/established-shares-keep-a-degraded-disk-full.md).
