# A stopped mock's port went to another test

**Found by** a CI run: `TestClusterCallsFailOverButChangesAreNotRepeated` got `UNAUTHENTICATED: token is malformed`, which only a real server answers.

**Cause.** The test stops two mock nodes and expects refused connections. The kernel had assigned one of their ports to a server of another package's test.

**Fix.** Each mock keeps one connection on its port until the test ends, so the kernel does not assign it. The product was not at fault.

**A related failure.** `TestBeforeRecoveryFindsALostTenantAndAnEarlierRecovery` timed out in CI, and once more in several hundred runs. The second run's logs show that another program, with fixed ports, had bound the port of a restarting node.
Local clusters reserve their ports only against each other. Tests of real processes now print the nodes' logs when they fail.
