# The burst of `limit_rate` grew with `latency_target`

Found by a model that tested the limits. With a target of 1 s, an idle tenant with a limit of 100 KB/s stored 1.4 MB in 2 s, although the manual gives the cap a burst of 250 ms.

**Cause.** The limit's token buckets had the size of the share's, 12.5 latency targets.

**Fix.** They hold 250 ms at any target. With a target under 20 ms, that is more than before.

**Test.** `TestBurstOfLimitRateDoesNotDependOnTheLatencyTarget`.
