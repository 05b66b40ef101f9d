# Tests of real processes failed at brief pauses

**Found by** CI, which refused two changes for one test each, and then by a model that paused random processes of each test for up to 2 s.

| Kind | Example | Change, made once in the harness |
|---|---|---|
| A search of a node's log included its earlier processes | If node 1 first started a second late, node 2 had already logged the advice to confirm its disk. `TestAcceptedDataLossStartsNewEpochsAndTenantIDs` then asked `/readyz` before the restarted node listened. That was the failure in CI | `Cluster.ReadProcessLog` starts at the last restart |
| One request needed every node to answer within 750 ms | `node remove` was refused while a voter was paused | `checkNodeCommand` repeats an unexpected failure. A check of `status` polls |
| A leader was assumed to stay | A test killed the node to which it had transferred a group, which no longer led it | `runInOneTerm` repeats a step until one term has covered it |
| A short `--timeout` also limits the connection | `read --timeout 1s` failed before its request | `checkCommand` repeats a command that has not connected |
| A change of the metadata met an election, so its outcome was unknown | `tenant create` in a test's setup exited with 3 | The command and the tests' SDK repeat it, and accept that it has been committed |

Two failures were defects of the product: a page was released before its fields were cleared, and [a diverged node listed lost tenants](diverged-node-lists-lost-tenants.md).
