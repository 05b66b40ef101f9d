# Imports ignored their weights under different leaders

Found by a model that tested isolation. On the same three disks, weights 20 and 1 imported 49 and 42 MB/s.

**Cause.** Leaders exchanged only the fair rate of point appends, so their bulk windows converged to equal sizes.

**Fix.** They also exchange the bulk rate per unit of weight, while bulk work waits. One with a higher rate lowers its delay allowance and its least window, by a factor with a proportional and an integral term.

Ratios of the goodputs in the admission model, at seed 1:

| Option | 4:1 | 20:1 | 20:1 at 1 GB/s | 5:1 with 3 ms flushes | 4:1 beside floods |
|---|---|---|---|---|---|
| Before | 1.2 | 1.2 | 1.6 | 0.7 | 0.8 |
| Scale the additive increase by the leader's part of the waiting weight, as cd4b575 did | 7.6 | 26 | 1.8 | 0.6 | 2.8 |
| The square of the ratio of the rates, as for floods | 3.9 | 15 | 16 | 4.0 | 2.4 |
| **The ratio and its integral** | 3.9 | 15 | 17 | 3.9 | 3.2 |

The additive increase is too small to move a window of megabytes. Without the tolerance of 15%, the last row was closer (3.8, 16, 20, 5.1, 3.1), but three equal leaders all gave way on noise:
imports beside floods fell from 127 to 119 MB/s.

With those options the window kept its least size of 16 KiB, and real processes gave only 5.4 for 20:1. The factor now also scales that size and the additive increase, since pacing makes a window below one chunk effective.
The model then gives 17 for 20:1, 75 to 80 for 100:1, and 14 for 20:1 beside floods.

**Tests.** `TestImportsOfDifferentLeadersShareByWeight`, and `TestLightImportGetsWhatAHeavyOneLeaves` as the control.

**Cost.** A field in the status. Two unequal imports at 1 GB/s store about 790 MB/s together instead of 970, since one leader alone fills a disk less well.
