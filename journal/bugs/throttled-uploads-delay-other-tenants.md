# A throttled tenant's uploads occupied a Python or TypeScript client

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** Beside 1,000 throttled uploads of 100 KB, another tenant's median append took 107 to 316 ms instead of 3 ms.

**Cause.** Each refused upload waited for its own hint of 0.1 s, and then encoded its body and opened an RPC again.

**Fix.** From a tenant's first `THROTTLED` until it has no upload, a window limits their number. A refusal halves it, and a result adds one. A refused upload keeps its slot for the hint, up to 1 s.

**Test.** The row of `TestSDKScenarios` counts the attempts.

**Cost.** An upload of a throttled tenant can wait in the client for half of its attempt. The first burst is not limited, so that a fixed limit does not slow uploads over a long link.
