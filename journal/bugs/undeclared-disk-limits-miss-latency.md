# Floods on a throttled volume miss the latency target unless its limits are declared

**Open.** `flood-alternating.yaml` under `scripts/throttled-bench` has a p99 of 46, 66 and 70 ms with admission's windows alone, as measured with c141ecf, and 6.1 to 6.9 with declared limits.
A disk that loses 60% of its declared bandwidth had 73. A leader of c141ecf ignores the grants.

**Cause.** The windows follow the mean commit delay, and such a volume shows no delay until it stalls. Nothing corrects a declared budget.

**Attempts.** [A rewrite of admission](../admission.md) and [a measured limit](../disk-budget.md) each reached 17 to 19 ms here, and were worse on noisy paths.

**Test.** The command above, without the flags.
