# A test of the initial windows failed in 2% of its runs

Found by a model that repeated the SDK's tests on two cores with the race detector: `TestTenantsThatStartTogetherShareTheirInitialWindows` counted 17 to 19 requests instead of 20, in 8 of 400 runs of the last release.

**Cause.** The test took its last append for a barrier. That append can overtake earlier ones that wait in the stream's inbox, which is permitted.

**Fix.** The test waits for the expected requests before it sends that append, and still requires the exact count. It passed 1,200 runs, and fails if the shared limit is raised.
