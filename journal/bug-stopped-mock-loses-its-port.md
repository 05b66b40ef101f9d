# A stopped mock's port went to another test

**Found by** a CI run: `TestClusterCallsFailOverButChangesAreNotRepeated` got `UNAUTHENTICATED: token is malformed`, which only a real server answers.

**Cause.** The test stops two mock nodes and expects refused connections. The kernel had assigned one of their ports to a server of another package's test.

**Fix.** Each mock keeps one connection on its port until the test ends, so the kernel does not assign it. The product was not at fault.
