# Index lookups used all operations of a volume

**Found by** a model that tested neighbors.

**Symptom.** One sequential `ReadStream` of 0.4 MB/s used 2,950 of 3,000 operations/s, and another tenant's p99 rose from 4 to 94 ms. `LookupKey` and retries of stored appends did the same.

**Cause.** Every lookup of the key index bypassed the disk's budget, although only some have an append that waits and pays for them.

**Fix.** The index has a second queue, whose lookups are `SmallRead` jobs. `ReadStream`, `LookupKey` and the scan for stream floors use it. The same reader now leaves 750 operations/s, and the p99 is 8 ms.

Whether an append pays for its lookups is known only at its end. So a leader counts those of the operations that end without a proposal, and paces a tenant's lookups while it has had over 1,000 of them, less 100 a second.
A limit on all lookups would also have slowed the appends within a share that have random keys or cold streams.

**Cost.** Those reads wait on a busy disk: the reader above gets 0.13 MB/s. On an unthrottled disk that other programs loaded, two alternating runs gave 2.5 and 0.8 MB/s, against 3.0 and 2.6 before.
The same applies to all appends of a tenant that need the disk, during its own flood of retries or mismatches, and for a second after it.

**A mistake in the first fix.** It also counted the lookups that expired in the paced queue. In simulator seed 9501735, the only failure of 4,000, the retries of a pipeline then sustained the pacing:
430 refusals and 2 appends a second, without end. Only lookups that have read the disk count now, and that pipeline ends within 5 s of the faults.

**Tests.** `TestThrottledLookupsDoNotSustainThePacing`, `TestStreamLookupsStayWithinTheDiskBudgetAndDelayNoUrgentOne`, `TestOnlyLookupsThatStoreNothingWaitForTheDiskBudget`.
