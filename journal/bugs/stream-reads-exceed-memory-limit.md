# Running stream reads exceeded the memory limit

**Found by** a model that tested the isolation of tenants in 2c5a5ba7.

**Symptom.** 64 concurrent calls of `ReadStream` took a node of 256 MiB to 393 to 430 MiB.

**Cause.** The engine collects a stream's page from many reads of storage, and the server reserved it only afterwards. `max_bytes` counted no key or header.

**Fix.** Without a reservation, the engine reads at most 32 KiB of a stream. If the stream continues, the server reserves `max_bytes` and reads again. The engine counts the envelopes. The peak is 249 MiB, as with `Read`, with two cores for the leader instead of the three of the report.

**Cost.** A page above 32 KiB reads its first 32 KiB, or its first append, twice. Reserving before every read was rejected: most streams are short, and a tenant would get 12 concurrent reads at 1 GiB.

**Test.** `TestStreamReadAboveASmallPageIsReservedBeforeItStarts`, and `TestStreamPageCountsTheEnvelopesOfItsAppends` in the simulator.
