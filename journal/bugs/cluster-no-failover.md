# Cluster() never left a partitioned node, and a change could go to a dead leader

Found by a model that tested the clients: at a node that was partitioned from its peers, every change ended with `TIMEOUT (outcome unknown): context canceled`. `TestRecoverRebuildsGroupsAfterTwoLostDisks` failed with the same message in 2 of 264 runs.

**Cause.** The message was only the SDK's 5 s limit of an attempt. The node had ignored its failed metadata update and proposed the change anyway. A node without a metadata replica sends to the last known leader, or to any replica that it has heard within 1.5 s. In the test, node 1 is killed shortly before `tenant create`, so the update could time out at node 1, and the proposal then go to node 1 again, where it was lost. The SDK kept its preferred node after a timeout.

**Fix.**
- A node proposes only after a successful update, which names the leader, and otherwise refuses with `UNAVAILABLE`. A late timeout of another call no longer discards that leader.
- The SDK changes its preferred node after a timeout, and its message names the node and the time.
- A change cannot be repeated, so it may use the call's total timeout while its node answers probes. `node recover` on a slow disk needs that.
- `GetTenant` first looks for a node with current metadata.
- A read that times out exits with 1, not with 3.

**Tests.** `TestChangeDirectlyAfterTheMetadataLeaderDiesHasAKnownOutcome` provokes the rare failure: before the fix it failed in 5 of 5 runs with the same message. Also `TestGetTenantIsStaleOnlyIfNoNodeHasCurrentMetadata`, `TestClusterCallsLeaveANodeThatTimesOut`, `TestClusterChangeMayUseTheTotalTimeout`, `TestLateTimeoutKeepsTheLeaderThatAnotherCallHasFound`.

The recovery test passed 400 of 400 runs after the fix. Its rare failure did not recur in 200 runs before the fix either, so the provoking test is the evidence for the cause.

**Cost.** Without a metadata quorum, the SDK's `GetTenant` takes up to 3 s longer, within its total timeout.
