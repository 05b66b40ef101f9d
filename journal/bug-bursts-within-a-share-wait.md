# Bursts within a share can miss the latency target

Found by a model that compared the manual with its history. The share once covered "bursts of up to 60 ms", and now covers appends "sent without bursts". **Open.**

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
