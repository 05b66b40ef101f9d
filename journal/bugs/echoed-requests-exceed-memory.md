# Responses that repeat a request exceeded the memory limit

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** 480 unread calls of `Tail` or reflection, each with a name of 1.9 MB, took a node of 512 MiB to 920 and over 1,500 MiB.

**Cause.** Only pages had a reservation. `SendMsg` queues a message of any size and returns, and the request's reservation then ended.

**Fix.** `requestStream.SendMsg` reserves each response above 32 KiB until it is written, for every method, and so does HTTP. It also bounds the count of small queued messages. The peaks are 293 and 313 MiB. See [the design](../charged-input.md).

**Cost.** A response above 32 KiB is copied once more, and can get `THROTTLED`. For `PutConsumers` the outcome is then `UNKNOWN`.

**Test.** `TestEachMethodReservesWhatItKeepsForAClientThatReadsNothing` fills each field of each method of the service descriptions. Also `TestUnreadResponsesAreRefusedAtTheLimitOfTheirTenant` and `TestManySmallUnwrittenResultsAreReserved`.

**Wrong guess.** The first version made an `AppendStream` wait after 32 KiB or 128 messages of results. A client that sends many appends before it reads then stalled, which `TestCanceledStreamHoldsItsMemoryUntilTheEngineAnswers` showed. Those messages now reserve `unread_bytes`, and wait only without it.
