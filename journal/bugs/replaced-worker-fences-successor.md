# A replaced worker took a new tenant from its successor, and both ended

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** A worker was paused and replaced, and a tenant was created. When it resumed, it took that tenant over, and no worker remained. All three SDKs did so.

**Cause.** A worker took over any generation that it found, at any time.

**Fix.** Before it takes over a consumer that exists, a worker reads the 16 tenants that it had claimed last when it found this one. If one has a higher generation than its own last put, the new tenant ends with `GENERATION_MISMATCH`. The first search has no claims, so it reads nothing.

**Rejected.** Never taking a later tenant from another worker: the old worker can win its creation, and nobody would consume it once that one has stopped.

**Test.** Two rows of `TestSDKScenarios`.

**Cost.** One `GetConsumerLag` for each such tenant. After an operator's put in one of the 16, a worker also refuses a restored tenant until it is restarted. A worker that has no tenant, or can read none, cannot tell that it has been replaced.

## A tenant that the predecessor had not found yet

A second model started a successor while tenants were created, and in one of nine runs both workers ended. By its error, the successor created the consumer of a new tenant concurrently with its takeovers. The predecessor found that consumer while its own claims were still intact, and took it over.
A worker now creates consumers only after its running takeovers of existing ones, for which it waits for at most 1 s. The test is a third row. A start with both kinds of tenants takes one more round trip. Fourteen aimed runs did not repeat it with either version. The race remains if the takeovers need longer.
