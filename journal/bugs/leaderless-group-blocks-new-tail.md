# One group without a leader withheld healthy tenants from a new Python or TypeScript tail

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** A tail that listed such a tenant first failed after 30 s. With 64 of them, it never delivered the tenants behind them, and reported nothing.

**Cause.** The tail waited for its first tenant's leader before it followed any. A tenant held one of 64 lookup slots while it waited for its leader. Go had [the first part](tail-start-timeout.md) too.

**Fix.** All tenants start at once, and the tail fails only if none has found a leader in time. The slots are per node, and cover only the lookup.

**Test.** The row of `TestSDKScenarios`.

**Cost.** None.
