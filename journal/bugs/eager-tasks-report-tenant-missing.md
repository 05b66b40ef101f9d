# With eager tasks, every Python call got TENANT_NOT_FOUND

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** After `set_task_factory(asyncio.eager_task_factory)`, appends, reads and tails of an existing tenant raised `TenantNotFoundError`.

**Cause.** The SDK assumed that a task starts after its creator's next `await`. An eager lookup sent `GetRoutes` before the tenant was added to it.

**Fix.** One function starts all of the SDK's tasks, with `asyncio.Task`, which ignores the loop's factory.

**Test.** `test_calls_work_with_eager_tasks`.

**Cost.** None.
