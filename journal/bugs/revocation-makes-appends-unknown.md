# A token rotation gave appends an unknown outcome

**Found by** a model that tested the clients.

**Symptom.** A client rotated its token with `GetToken`, and the old one was revoked. With `Attempts: 1` and fsyncs of 20 ms, 7 and 68 appends in two runs of 50 rotations failed with
`CONNECTION_LOST (outcome unknown): token ... is revoked, and node 1 is saving its revocations`. It also happened without an injected delay.

**Cause.** Until a revocation is saved, a node refuses the token with `UNAVAILABLE`. If its periodic check of a stream fell into that time, the stream ended with this refusal.
The SDK treated every end but `UNAUTHENTICATED` as unknown, although a node answers each accepted append before it ends a stream with any refusal. Both releases do so too.

**Fix.** The unanswered appends of a stream take the outcome of its failure, so after a refusal they continue their attempt. That also covers a node that stops.

**Test.** `TestUnansweredAppendHasTheOutcomeOfItsStreamsFailure`. On three nodes, 200 rotations then failed no append.

**Cost.** None. The SDK still avoids the node until it has answered a probe.
