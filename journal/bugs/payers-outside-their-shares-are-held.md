# Payers without an established rate are held although the disks have capacity

**A defect of [the rewrite of admission](../admission.md), which is not in use.** A payer above its guaranteed rate is elastic until it has established a rate, and the elastic rate can be far below the capacity.
The figures are from the admission model, and times are the worst p99 of a second. The noisy path has 10% steal time and disks of 400 MB/s.

| Case | Before f31a2efa | With d574a809 |
|---|---|---|
| Payers alone, with pools of 8 to 128 callers, start at 48 or 80 MB/s on the noisy path | As without admission | **Over 1 s in 20 of 30 runs,** and as little as 6 MB/s. The largest pools are refused at 9 of 10 seeds |
| One payer alone steps from 15 to 75 MB/s on the noisy path | Up to 80 refused, at 1 of 10 seeds | **Up to 35,215 refused, at 4 of 10 seeds** |
| Payers alone step to 150 or 200 MB/s on a disk of 2 GB/s | 1 ms | 60 to 106 ms, for a second |
| A backlog of 24 MB without a share, on a path of 30 ms during a catch-up | Stored within 1 s | 3 to 17% is stored by then, which is the limit of a wait |
| A payer starts beside floods, at 80% of its fair rate | 9 ms | 21 to 26 ms |
| A payer with a pool of 32 callers, beside floods, meets four stalls within 300 ms | Keeps its share | Loses it at 3 of 40 seeds |

**On real processes,** one run each on tmpfs: 10 tenants alone had 32 callers each and records of 8 KB, with zones 2 ms apart. `pause` faults stopped each node for about 5 ms at a time, and a tenth of the time.
d574a809 stored **67 MB/s** with a p99 of 60 ms. Without admission it stored 510 with 18, and 97e72d84 stored 522 with 19.

**Causes.** In one trace of the first case, noise in the first 500 ms set the safe rate to 9 MB/s, and the capacity stayed there. A full pool looks like a closed loop, so it establishes nothing.
A payer that has lost its share can establish only a quarter of its fair rate while floods wait. At f31a2efa, one that needed more stayed behind for all 180 s of a run.

**Attempts.** A bound on the evidence of one pause kept the pools' shares, but let shallow closed loops keep theirs too. A reset of the safe rate and the severity
whenever noise is seen left 21 of 30 runs of the first case over 1 s.

**Expected to fail.** The tests in `internal/engine/admission/established_rate_test.go` that name this file.
