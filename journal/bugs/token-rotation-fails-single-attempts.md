# A token rotation made Python and TypeScript appends unknown, and could end a tail

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** In 60 rotations, up to 23 appends with one attempt failed as unknown. Nine rotations that were under 1 s apart ended a tail with `UNAUTHENTICATED`.

**Cause.** A node's check could end a stream with an error immediately after the revocation. grpc-js drops unread results then, so TypeScript reported each append in flight as unknown. grpc.aio drops them when a write fails. Python trusted the stream's `NOT_STORED`, which was right only because grpc.aio also replaces that status.
A tail counted its tokens toward the limit of 8 for a function that never returns a valid one.

**Fix.** A node refuses each append for 1 s before it ends the stream, so an active client replaces the stream itself. A client that has not written for 0.5 s checks its token first. Both SDKs treat an append in flight at a failed stream's end as unknown.
A tail whose token has been replaced starts over with a route lookup, as in Go, and only refused lookups count.

**Rejected.** Resending within the attempt needs no change of the node, but reports a call's own append as a duplicate despite `max_attempts=1`.

**Test.** Three rows of `TestSDKScenarios`, `TestAppendStreamOutlastsItsTokenByASecond`, and `test_refusal_of_a_stream_does_not_cover_an_answer_that_grpc_may_have_dropped`.

**Cost.** A stream of an ended token stays open 1 s longer, and stores nothing. With a function that returns a new token each time, an append after a pause opens a new stream. At a node that stops, a Python append in flight now uses up an attempt.
