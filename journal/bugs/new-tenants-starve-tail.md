# While tenants were created, a Python or TypeScript tail that was behind never served most tenants

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** With 60 backlogs, a handler of 50 ms and two new tenants a second, 32 to 43 tenants had no batch after 25 s.

**Cause.** Each arriving tenant restarts its node's stream. The request listed the tenants in the same order each time, and a node starts its turns at the first. Go's map shuffles them.

**Fix.** The request lists the least recently served tenant first.

**Test.** The row of `TestSDKScenarios`.

**Cost.** A sort for each restart.
