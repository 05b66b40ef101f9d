# A flood that paused once a second starved imports

Found by a model that tested the [fix of bursts](bursts-within-a-share-wait.md), which caused it. No release has it. **Fixed.**

**Symptom.** On three nodes with modelled disks of 100 MB/s, six tenants sent point appends in a closed loop for 750 ms of every 900. Imports got 4 to 6 MB/s, against 29 to 37 at a20f767 and 31 to 32 beside a continuous flood. One such tenant left them 8.

**Cause.** Point appends in the first second of a backlog could take the whole bulk window, ahead of the chunks. A queue that drains once starts that second again.

**Fix.** Point appends take at most a quarter of the cost that the bulk window has recently admitted. Imports get 27 to 28 MB/s beside the six tenants, and 43 beside the one.

**Cost.** None that three alternating runs of `bursts.yaml` on 32 cores can show:

| Build | p99, ms | Worst tenant | Imports, MB/s |
|---|---|---|---|
| a20f767 | **115.7**, **44.3**, **42.8** | **151.6**, **130.6**, **56.3** | 682, 1,734, 1,935 |
| 02f6e83 | **21.2**, 12.4, 11.6 | **48.4**, **20.9**, 16.5 | 1,161, 1,595, 1,751 |
| 02f6e83 with the fix | 12.6, 10.7, 11.8 | **22.4**, 17.5, **22.9** | 1,478, 1,711, 1,766 |

**Test.** `TestImportsKeepTheirGoodputBesidePulsedFloods`.
