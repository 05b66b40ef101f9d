# Bursts within a share can miss the latency target

Found by a model that compared the manual with its history. The share covered "bursts of up to 60 ms", until 77f9a9b narrowed it to appends "sent without bursts". The manual has the earlier contract again, and its misses are known issues. **Partly fixed.**

## The workload: imports did not give way

`bursts.yaml` had a p99 of 70 to 250 ms on 32 cores, also without its faults. Without its imports it had 3.9, so the payments fit the machine. A trace of each scheduler showed four causes.

| Cause | Fix |
|---|---|
| Imports kept the delay near the over-share window's limit. That window stayed at 100 to 300 KB beside a bulk window of up to 2.4 MB, and up to a quarter of a burst waited for over 10 ms | Point appends that are no flood may use the bulk window, ahead of the chunks |
| A share decays to a twentieth between two bursts, so one pause of the leader backlogged the busiest payer | After an idle time, the retained share sizes the token bucket for up to a second |
| The imports' allowance counted from 2.5 ms on a path of 0.7, and nothing controlled their tail. 1 to 3% of the payments' commits took over 15 ms | On such a path a commit of over 10 ms halves the bulk window, and the allowance counts from the baseline |
| Imports made a replica lag, which held the backlogged payers too | Imports wait for a replica first, and a new backlog last |

| Three alternating runs | p99, ms | Worst tenant | Imports, MB/s |
|---|---|---|---|
| a20f767 | 33, 87, 66 | 96, 136, 93 | 1,947, 1,858, 1,861 |
| The fix, with the trace | 11.0, 11.0, 12.2 | 16.3, 15.9, **21.1** | 1,759, 1,712, 1,769 |

The busiest payer sends 19 MB/s in a burst, above the largest share of 16. The first three runs on a new virtual machine were slower with every variant: those closest to the fix had a p99 of 19 to 70.
In single runs, the first fix alone gave 33, and admitting every point append at once 20.4. Serving backlogs from unused in-share tokens left 13 to 71 in the model, against 7 to 10 with the first fix.

**Cost.** `hollowmere-modelled` had a p99 of 13.9 before and 14.3 after; with 7 and 3.5% steal time, 44 and 17.3. In one pair of `failover`, the p99 was 16.8 and 16.6, and the recovery ratio 0.999 and **0.939**, against a limit of 0.95.
[Earlier builds](../cost-of-fixes.md) had 0.90 to 1.19. Real disks were not measured.

**Tests.** `TestPeriodicBurstsStayFastBesideImports`, `TestBurstAfterAnIdleTimeIsWithinTheEarlierShare`, `TestLateCommitHalvesTheBulkWindowOnAFastPath` and `TestImportsWaitForALaggingReplicaBeforeANewBacklog`.

## The worst tenant

**It still misses the limit in about half of the runs.** A trace of 14 runs on 32 cores showed two kinds of tenant:

- **A quiet one,** with 300 to 800 appends, whose p99 is set by four to eight of them. Its leader's event loop paused during a burst: as it copied megabytes for a follower that had been slow, or as it took frames while its own disk was stalled.
- **The busiest,** which exceeds its share in a burst. The excess waits for a replica that lags or has used its credit, and is not flagged slow. That happens in the first half second of the 30 ms flushes. No fix was tried.

One batch of events now copies at most 1 MiB for catch-ups that no commit waits for (`TestOneBatchSendsABoundedPartOfACatchUp`). Four alternating runs:

| Build | Worst tenant, ms | Commits over 18 ms |
|---|---|---|
| Before | **50.9**, **46.3**, 18.6, 16.5 | 204, 39, 3, 7 |
| That bound, and no copies of staged chunks in their first 2 s | **26.0**, **22.4**, 18.7, 17.2 | 28, 24, 10, 0 |

The second change was not kept, since those copies were not among the slowest events. The bound alone then had **72.7**, 14.7 and **25.5** ms, the first with up to 11% steal time.
Imports got 589, 1,138 and 1,463 MB/s in those runs. Three alternating runs on a new virtual machine, with up to 13% steal time, then showed neither a cost nor a gain:

| Build | Worst tenant, ms | Imports, MB/s |
|---|---|---|
| a73ad9d | **94.7**, 17.5, 13.8 | 549, 1,250, 1,374 |
| 3de1576, with the bound | 19.3, **32.3**, 17.8 | 959, 1,365, 1,541 |

The workload was not run without its imports again.

## Bursts that arrive in one instant

The fix took the large burst beside imports from 38 to 24 ms, and three of them from 47 to 30. The figures below precede it.

`TestBurstOf60MillisecondsOfAShareStaysFast` measures the earlier contract on disks of 125 MB/s. The burst's worst p99 of a second, in ms:

| Share | Alone | Imports | 60 floods | 1,000 deep floods | 3,000 floods that start with the burst |
|---|---|---|---|---|---|
| 0.2 MB/s | 2.7 | 7.1 | 6.9 | 6.9 | 6.6 |
| 2 MB/s | 3.8 | 7.5 | 9.0 | 8.4 | **35** |
| 16 MB/s | **19.6** | **38** | **28** | **32** | **55** |

The bold cases are marked as expected to fail.

## It cannot hold in general

The guaranteed rates add up to `point_capacity`. If every tenant sends 60 ms of its rate in the same instant, each is within the earlier contract, and the disk has 60 ms of `point_capacity` to write.
That takes 31 ms at 125 MB/s, so a third of those appends are late in any order. The last column is that case. The contract needs disks of over three times `point_capacity`.

## A failed attempt at one large burst

A burst of 960 KB is limited by the in-share band's least rate, a third of `point_capacity`. Raising that to all of `point_capacity` while no commit is delayed fixed only the case without other load:
the others kept 25 to 57 ms. It also took payments from under 13.3 to 17.8 ms when floods start together, and broke five other tests, since three leaders then admit 192 MB/s to one disk.

## A failed attempt with a reserve

Each leader got a second token bucket, only for a tenant that is over 64 KiB and at most 60 ms ahead of its share. The worst p99 in ms beside imports, of the bursts and of the steady payments:

| Reserve | One burst of 960 KB | One at each of three leaders | 24 of 120 KB |
|---|---|---|---|
| None | 39, 9.5 | 48, 14 | 48, 15 |
| 320 KB | 29, 11 | 38, **21** | 37, **21** |
| 640 KB | 20, 14 | 36, **29** | 35, **28** |
| 960 KB | 13, 14 | 31, **29** | 30, **29** |

A reserve that serves one burst in time lets three make every steady payer late, and they still miss the target: their 2.9 MB take the disks 23 ms. A leader cannot learn of the others' bursts in that time.
So the burst waits and the others do not. `TestSimultaneousBurstsWithinSharesStayFast` asserts the latter, and marks the former as expected to fail.
