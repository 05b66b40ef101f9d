# Uploads of large appends exceeded the memory limit

**Found by** a model that tested sizes.

**Symptom.** With `--memory-limit 256MiB`, imports of 16 MiB appends beside an archive took the leader to 337 MiB. A cgroup of that size killed up to all three nodes, with no fault.

**Cause.** An upload reserved at most 2 MiB there, and four could run. But an object takes a whole append, which was read into a new buffer, copied to the pending block, and compressed into a growing object: about 200 MiB against a budget of 8.

**Fix.** A read for an upload allocates no append above 1 MiB, and reports its size instead. The upload then reserves its buffer and the object's growth from one budget of all shards, which admits a larger reservation only alone.
The append is compressed from that buffer. An upload reserves once, so it never waits while it holds memory of that budget: a larger append, or one that does not fit the object, starts the next object.

The budget is the archive's own. With one for all background work, a silent bucket would keep the memory that sorts need.

**Cost.** At 256 MiB a node uploads one large append at a time. Each such append is planned twice. Objects end before a large append instead of after it.
With 1 GiB and a mock bucket of 25 MB/s for each request, one node uploaded 48 appends of 16 MiB in 42 s, where 2c5a5ba7 took 19 s and 887 MiB instead of 466 (one run each).
An upload waits for the budget in its shard's slot. With 16 shards, a payment thus reached the bucket after up to 12 s instead of 6, at an interval of 2 s. With 4 shards it was no later.

**The cost's fix.** An upload frees its read buffer before its put, and the budget is 1.5 times the archive's memory, so four such uploads run at 1 GiB. In a new script with the same bucket, the 48 appends took 14.2 s and 602 MiB,
against 39.5 s and 534 MiB before, and 14.6 s and 745 MiB at 2c5a5ba7 (one run each). At 256 MiB it is still one at a time. `TestLargeAppendsAreUploadedConcurrentlyWithinTheirBudget` shows it.
A pack now starts beside uploads that wait for that budget, and an append of up to 1 MiB at the end of a full pack needs no grant for its read. No test covers those two.

**Not covered.** Redactions, and the copies of the objects that a new bucket lacks, hold one whole object each without this reservation.

**Test.** `TestNodeUploadsOneOversizedAppendAtATime`, with 1 and 16 shards.
