# Floods that have established their rates delay payments

**A defect of [the rewrite of admission](../admission.md), which is not in use.** Open or closed loops write steadily, or ramp up, while the disks take their sum, and then exceed the disks together.
The figures are the payers' worst p99 of a second, in ms. Those of the model are the median and the highest of 10 fresh seeds.

| Case | Before f31a2efa | With d574a809 |
|---|---|---|
| Model, FIFO disk: 30 open loops triple their rates | 15, 17 | 72, 105, for about 4 s |
| The same on a throttled disk | 96, 184. 73% of the payments over 20 | 337, 1,278. 31% over 20. **Up to 529 refused, at 2 seeds**, and 818 at an eleventh |
| Model, throttled disk: 50 open loops ramp to 1.35 times its bandwidth | 96, 199 | 388, 591. An eleventh seed had 1,032, and 35 refused |
| Real processes, one run of such a ramp on token-bucket disks of 80 MB/s | 90 to 290, without end | Up to 313 for 7 s, then 3 to 68. None refused |

**Cause.** A share is twice the established rate, so the shares add up to twice what has fitted. The floods are then in-share work, which no capacity limits.
Their queue first counts as a longer path, and only its later growth revokes shares.

**Attempts at f31a2efa.** When `revokeShares` counted shares instead of rates, a few of 16 cases improved, and one began to refuse payers. [The design](../admission.md#after-a-review) has the later changes.

**Expected to fail.** `TestPaymentsStayFastBesideFloodsThatHaveEstablishedTheirRates`.
