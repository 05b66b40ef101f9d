# A step in load on busy processors is throttled

**Open.** Tenants that step from idle have no established rates, so most of their appends pass the over-share window, as floods do. That window aims for a mean delay of about 5.5 ms,
at which busy processors store less than with a deep pipeline. An append that waits there establishes no rate.

In the first second of a backlog, the window now carries its least rate at the actual delay. That cures most steps that leave the processors some room.

| Payers alone | Without admission | With it |
|---|---|---|
| Model with 30% steal time: a step to 60% of the processors' capacity, 6 seeds | Not measured | 92 to 100% stored; refusals at 2 seeds |
| The same, to 78% | Not measured | 65 to 88% stored |
| `peak.yaml --node-cores 2 --scale 0.28` without its ramp, on a quiet host | All stored; a p99 of 270 ms | All stored; 487 ms |
| The same with 24 to 29% steal time | 250,000/s; 1,731 refused | **92,500/s; 728,197 refused** |
| `noisy-step.yaml` on four cores with 65% steal time | Not measured | **553,383 refused** |

Such a step looks like the surge of `cpu-overload.yaml`, which must be throttled. [The journal](../overload.md) has what was tried.

On a [noisy path](../noisy-paths.md) the same least rate applies, and tenants that have become steady are not held again. `noisy-step.yaml` on four cores then refuses nothing.
A step onto a path whose commits already take 200 ms is still refused: nobody has a steady rate yet.

**Expected to fail.** `TestStepToNearTheCapacityOfBusyProcessorsIsNotRefused` and `TestStepOntoTwoSlowReplicasIsNotRefused`.
