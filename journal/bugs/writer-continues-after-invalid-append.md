# A Python or TypeScript writer stored the appends behind one that it had refused

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** Of five appends that were submitted without waiting for each, the third had 17 MiB. The log had the other four, and `close` succeeded.

**Cause.** `submit` validated an append before it was queued, so the writer never saw the failure. In Python, a `submit` that was canceled while it waited for capacity left the same gap, and `close` overtook the submissions that waited.

**Fix.** Any exception or cancellation of `submit` refuses the later appends with `PREDECESSOR_MISSING`, and `flush` and `close` raise it. Earlier appends are still stored, as in Go.

**Test.** `test_writer_stops_at_an_invalid_append`, `test_canceled_submit_fails_the_writer`, and "a writer stops at an invalid append, behind those that wait".

**Cost.** A program that skips an invalid append needs a new writer afterwards.
