# A fenced Python or TypeScript worker could get OutcomeUnknownError

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** Its commit first went to a paused leader. A program that stops only at `GenerationMismatchError` then restarted, and took the tenants back.

**Cause.** The error's class follows the outcome of the whole call, which is unknown after an unanswered attempt.

**Fix.** `consume` reports each `GENERATION_MISMATCH` as a `GenerationMismatchError`, because the worker is fenced either way.

**Test.** The row of `TestSDKScenarios`.

**Cost.** None.
