# The original of a moved directory voted

**Found by** a model that reviewed the [restart rule](rollback-limits.md), which had made it a precondition.

**Symptom.** With C down, a copy of B is confirmed on another machine and commits with A. The original, which still has its mark, then starts beside C, and those commits are lost.

**Cause.** The original cannot tell this from a restart, so the copy must not start before every voter has met it.

**Fix.** The directory records its machine ID and the path of its mark. On another machine, neither `confirm-disk` nor `--assume-no-rollback` clears it, also after restarts, until every replica has been cleared there.
On the same machine, the earlier mark is deleted instead: refusing there too would penalize a changed `--runtime-dir`.

**Tests.** `TestMovedDirectoryIsNotConfirmed`, `TestDirectoryCountsAsMovedWhileAnotherMarkCanExist`. It was not run on two real machines.

**Cost and limit.** A volume that moves while another zone is down needs that zone or a recovery. One more small file. Machines with equal or no `/etc/machine-id`, such as containers without that mount, are not told apart.

**Expected to fail.** `TestDirectoryThatMovesBetweenMachinesOfOneIDLosesNoAppend`.
