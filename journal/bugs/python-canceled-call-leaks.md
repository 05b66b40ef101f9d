# Python leaked 1.9 KB for each canceled unary call

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** Each 5,000 canceled key lookups added 9 MB, with grpcio 1.62.2 and 1.83.1. The number of Python objects stayed constant.

**Cause.** Only calls that were canceled after their batch had started leaked, and only if grpc.aio's own task was canceled with them. That task seems to free the batch's native memory after its `await`.

**Fix.** The SDK waits for that task without canceling it, and cancels only the native call. 20,000 canceled calls then added 0.2 MB.

**Rejected.** A done callback makes each call a reference cycle, which [keeps idle connections open](python-idle-connection-stays-open.md).

**Test.** `test_canceled_call_ends_its_rpc_without_canceling_the_task_that_frees_it`.

**Cost.** It uses two private attributes of grpc.aio, which the tests cover on three versions.

## Streaming calls

grpc.aio also leaks about 0.1 KB for each operation that fails, such as the running read of a canceled call.

**Fix.** An upload runs in a task of its own. After a cancellation it sends no further chunk, closes its side, and reads the node's refusal or result. It cancels the native call only after 1 s. A tail cancels only its native call.

The growth of the C heap for each cancellation at a random time, in bytes, with grpcio 1.83.1:

| Variant | Upload of 1 byte | Upload of 300 KB | Tail | Processor time for 1 MiB |
|---|---|---|---|---|
| Before | 254 | 331 | 167 | 3.7 ms |
| A task for each read and write | 49 | 124 | | 5.1 ms |
| One task, which cancels the native call after a running write | 35 | 34 | 50 | 4.2 ms |
| One task, which closes its side | 0 | 0 | 42 | 3.6 ms |

**Cost.** A canceled upload whose last chunk has been sent is no longer canceled at the node within that second. Its outcome was unknown before too.

**Limit.** A tail has no side to close, and a silent node answers nothing. Their failed read leaks inside grpcio, where no caller can free it.

**Tests.** `test_canceled_uploads_interrupt_no_operation`, `test_ended_tail_cancels_no_task_during_a_read` and a row of `sdkScenarios`.
