# Python leaked 1.9 KB for each canceled unary call

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** Each 5,000 canceled key lookups added 9 MB, with grpcio 1.62.2 and 1.83.1. The number of Python objects stayed constant.

**Cause.** Only calls that were canceled after their batch had started leaked, and only if grpc.aio's own task was canceled with them. That task seems to free the batch's native memory after its `await`.

**Fix.** The SDK waits for that task without canceling it, and cancels only the native call. 20,000 canceled calls then added 0.2 MB.

**Rejected.** A done callback makes each call a reference cycle, which [keeps idle connections open](python-idle-connection-stays-open.md).

**Test.** `test_canceled_call_ends_its_rpc_without_canceling_the_task_that_frees_it`.

**Cost.** It uses two private attributes of grpc.aio, which the tests cover on three versions. Streaming calls are still canceled as before: 8,000 canceled tails added under 2 MB, and 8,000 canceled uploads about 4 MB.

**Open.** Uploads that are canceled at a random step leak 0.65 KB each, with both versions. Shielding their reads and writes left 0.12 KB, probably of the batches that fail, and costs a task for each chunk, so it was not kept. `test_canceled_uploads_free_their_native_memory` is the expected failure.
