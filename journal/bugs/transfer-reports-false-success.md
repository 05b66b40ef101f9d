# `transfer-leader` succeeded when the leader only lost its quorum

**Found by** a model that tested the core. The call returned 200 while its target was paused.

**Cause.** The end of the leadership counted as success, whatever ended it.

**Fix.** The former leader answers once it knows the next one: success for the target, and otherwise an unknown outcome.
If slow disks leave the election undecided at the timeout, its own vote for the target counts as success. Without that, `TestRequiredTransfersEndOnUniformlySlowDisks` failed.

**Cost.** The call returns one round trip later.

**Test.** `TestTransferFailsIfTheLeaderOnlyLosesItsQuorum`.
