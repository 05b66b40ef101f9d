# Floods and imports get far less than the spare capacity

**A defect of [the rewrite of admission](../admission.md), which is not in use.** The figures are from the admission model, on disks of 125 MB/s. The windows of c141ecf gave at least 62 MB/s in each case.

| Case | MB/s | Cause |
|---|---|---|
| Jitter of 2 ms, or 10% steal time | 15 to 40 | A late flush lowers the rate until lateness is seen at the floor. That knowledge decays, so the cycle repeats |
| 3 to 6 s after flushes or one replica turn slower | 15 to 57 | The same, once |
| A light import beside one of 100 times its weight, under another leader, that its client limits | 7 to 25 | Leaders divide a disk by the weights that wait, and the heavy import waits for a part of the time |

On real processes, `overload.yaml` stored 95,000/s of its surge, and expects 120,000. On a host whose processors made the payments alone miss the target, imports got 7 MB/s instead of 91.

**Why it stays.** Only a response to the tail protects payments on a throttled volume, and a noisy path has the same tail. See [the design](../admission.md).

**Expected to fail.** The tests that call `expectGoodputMiss`.

**After one stall, on real processes.** On token-bucket disks of 80 MB/s, closed loops of 16 KB and imports stored about 70 MB/s. In three of three runs, a stall of 80 ms came after 8 to 10 s, for a reason that was not traced.
They then stayed at 20 to 40 MB/s for the remaining 6 s.

**During an upgrade.** With one node of c141ecf, on modelled disks of 100 MB/s, imports got 4 MB/s beside 86 of floods in one run. They had 20 beside 59 without that node.
