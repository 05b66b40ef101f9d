# On a slow disk, `node recover` never printed the lost offsets

**Found by** a model that tested the operator's tools, with 250 ms for each fsync.

**Cause.** The server waited 3 s for the offsets and the SDK 5 s for the response, which was the only place that had them.

**Fix.** Both wait until the caller's deadline. A response that lacks offsets says so, and the command then fails. With no group to rebuild, the command lists the epochs of all earlier recoveries from the metadata.
So does a command that rebuilds nothing while a group has no running replica. A tenant that got two epochs in one recovery is reported with the lower offset. `recovery_waiting` names the error on which a recovery is retrying.

**Cost.** None.

**Test.** `TestRecoverRebuildsGroupsAfterTwoLostDisks` repeats the command. `TestRecoverFailsUnlessItsReportIsComplete`.
