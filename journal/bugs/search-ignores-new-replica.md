# After a node's replacement, a Python or TypeScript client needed 2.25 s to find a new leader

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** The successor was a node that the client did not know as a replica. Go took 0.3 to 0.5 s.

**Cause.** A search polled only the replicas that it knew at its start.

**Fix.** Each response starts a poll of the replicas that it adds.

**Test.** The row of `TestSDKScenarios`.

**Cost.** None.
