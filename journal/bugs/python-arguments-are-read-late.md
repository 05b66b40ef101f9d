# The Python SDK read its arguments after the call

**Found by** a model that read the SDKs.

**Symptom.** `create_task(client.append(tenant, batch)); batch.clear()` sent the changed list. `submit`, `tail`, `consume` and `get_consumer_lag` had the same defect.

**Cause.** The body of an `async def` runs only when its task starts.

**Fix.** These are plain functions that copy their arguments and return a coroutine, which raises any error. They remain marked as coroutine functions, for `AsyncMock`.

**Test.** `test_arguments_are_captured_at_the_call`.

**Cost.** One more function call in each append.
