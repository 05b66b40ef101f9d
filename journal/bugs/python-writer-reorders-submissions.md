# A Python writer reordered submissions that started as tasks

**Found by** a model that reviewed the SDKs, from another's lead.

**Symptom.** `asyncio.as_completed` over ten calls of `submit` stored them in a random order. After `create_task(writer.submit(...))`, an immediate `close` succeeded, and nothing was stored.

**Cause.** A submission took its turn at its coroutine's first step. `as_completed` starts coroutines in the order of a set, and `flush` and `close` ran before the new tasks.

**Fix.** While an earlier submission has not started, a `submit`, `flush` or `close` waits for the tasks that are already scheduled, and all continue in the order of their calls. `close` fails if one has still not started.

**Rejected.** Waiting for every earlier submission deadlocks a program that awaits the second before the first. Issuing one before it starts would store an append whose `submit` is then canceled.

**Tests.** `test_submissions_in_tasks_keep_the_order_of_their_calls` and `test_submission_that_is_not_awaited_fails_only_close`.

**Cost.** Two iterations of the event loop for such a submission, and a comparison for any other.
