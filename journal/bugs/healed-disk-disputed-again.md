# A healed disk counted as old again when a witness's disk was replaced

**Found by** the simulator, seed 2453175 at 0e9852a. Its operator used to answer such a dispute with `--accept-data-loss`.

**Symptom.** A node had caught up from a restore. Later a peer was wiped, and a group was added. The node called its replica of that group rolled back, and the group needed a recovery.

**Cause.** The peer's new disk ID changed its testimony, which still had the old refutation. Handling that again ended the mark's cover of new replicas.

**Fix.** Each refutation is handled once.

**Test.** `TestOnlyANewRefutationEndsTheCoverOfNewReplicas`.

**Limit.** A replica that is allocated before a restored node's first metadata sync is rightly doubted. Beside a lost disk it needs a recovery, which the operator of random runs cannot run, so such a seed would fail its progress check.
