# A Python writer skipped a `submit` that was canceled before its first step

**Found by** a model that read the SDKs.

**Symptom.** `asyncio.wait_for(writer.submit(...), 0)` raised `TimeoutError`, as at an expired deadline. The later appends were stored behind the gap, and `close` succeeded.

**Cause.** The [earlier fix](writer-continues-after-invalid-append.md) records a cancellation inside the coroutine. One that is canceled before its first step runs no code.

**Fix.** The writer has a weak reference to each submission that has not started. A later submission, `flush` or `close` fails the writer if one has ended or was dropped.
A wrapper that intercepts `throw` is shorter, but libraries that use `inspect.iscoroutine` would refuse it.

**Test.** `test_submit_that_ends_before_its_first_step_fails_the_writer`.

**Cost.** A weak reference for each `submit` of `AsyncWriter`.
