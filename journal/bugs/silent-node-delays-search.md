# A silent node delayed a Python or TypeScript worker's new tenants

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** When the node that served its searches was paused, a worker found new tenants 5 s late, once. Go's took under 1 s.

**Cause.** Those SDKs probed a silent node only for the calls of a tenant. A search or a batch of commits, which any node serves, waited for its attempt's timeout.

**Fix.** Such a call is watched too. If the probe is overdue, a lookup selects the first node that answers, and the call moves there.

**Cost.** A probe for each search that takes over 0.2 s.

**Test.** Two rows of `sdkScenarios`. `probe` takes 2.2 s instead of 6.8 s, and checks only that the node is probed. A reviewing model added `long attempt`, which ends only if the call moves.
