# Floods on a throttled volume miss the latency target unless its limits are declared

**Partly fixed.** `flood-alternating.yaml` under `scripts/throttled-bench` had a p99 of 46 to 70 ms with c141ecf. With [a measured capacity](../admission.md#results) it has 13, and 20.1 for the worst tenant.
On a very busy host it has up to 26 and 43. A leader of c141ecf ignores the capacity and the grants.

**Cause.** Such a volume shows its limit only by a stall, so each probe of the limit costs one. Noise of the host raises the delay that counts as late, and so their length.

**Test.** The command above.
