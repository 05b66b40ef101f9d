# One tenant's version checks saturated the event loop

**Found by** a model that tested neighbors.

**Symptom.** 4,096 appends in flight, each with 100 `expected_versions` of new names, took another tenant's median from 1 to over 200 ms. They also replaced the 2 million entries of the shared cache of versions within seconds, so a quarter of another tenant's appends were refused afterwards.

**Cause.** An uncached name costs the loop about 1 µs, but the inbox counted such an append as 2 of a round's 512 units, and the processor limit counted 0.5 µs for each name. The result of every search was cached as the newest entry.

**Fix.** The inbox counts a unit for two streams and for 16 indexed records, and the processor limit 1.5 µs for each name. A search is cached only if it needed the disk.

The first version charged 1.5 µs for each element of `streams`, also for a repeated name. A model that tested it found that a tenant with 100 records of one stream in each append then got 375,000 records/s on 3 cores, instead of 770,000.
An element now costs 0.5 µs again, and each name that can be distinct 1 µs more.

**Cost.** A transfer between two streams counts as 2 units instead of 1, and 4 µs more toward its tenant's processor limit if it checks both.

Tenants that really write millions of streams needed [another fix](version-checks-evict-stream-cache.md).

**Tests.** `TestStreamsOfAppendsCountTowardARound`, `TestOnlyDistinctStreamNamesCostASearch`, `TestCheckOfAnUnusedStreamTakesNoEntryOfTheCache`.
