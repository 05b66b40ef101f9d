# Canceled tasks and waits hung the Python SDK, or looked like a complete tail

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** After a shutdown handler had canceled all tasks, `AsyncWriter.close` never returned. By the code, a tail hung too, a canceled route lookup blocked every later one, and `consume` skipped its last commit without a note.
After `asyncio.wait_for(anext(batches), 1)` had timed out, a tail's iterator ended as if no tenant were left.

**Cause.** The SDK's tasks assumed that only `close` cancels them. A tail was a generator, which any exception in its wait finalizes.

**Fix.** Each task that others wait for reports its cancellation from a done callback, which also runs if it never started. A writer's pending appends get their true outcomes, a tail raises, and `consume` repeats its open put with the same key.
A tail's iterator is a class. The asynchronous one continues after a canceled wait. The blocking one keeps raising after an interruption, which can drop a batch between the threads.

**Test.** tests/test_hosts.py: the three tests with `cancellation_of_all_tasks`, `test_tail_continues_after_a_timed_out_wait` and `test_interrupted_blocking_tail_does_not_look_complete`.

**Cost.** `tail` raises for an invalid argument at the call, not at the first batch.
