# A node on a backup hid its usage history since the backup

**Found by** a model that tested the reports: 0 of 100 appends, without a warning, although another node had the copy.

**Cause.** A query read the copies only of a data directory that had not answered. A restored directory keeps its disk ID.

**Fix.** Each answer lists the IDs of the node's own and copied blocks, and the query reads the copies of those that their source lacks.

**Second fix.** A backup of a running node has the start of that minute's block, which hid the complete copy. A block now has a revision, which the answers list. If a copy's is higher,
the query reads that copy, and reads the source again without the block. The revision is in the file's name: in its content, each query would open every copy. A block's size is no substitute, because it need not grow with the counts.
With three processes and a backup within the minute, the history had 1 of 10 appends before this fix, and 10 after it.

**Cost.** 18 bytes in a node's answer for each minute of the query, per 4,096 tenants, and a second rename for each save. It needs both nodes and the queried one on this release.

**Tests.** `TestCopiesReplaceTheBlocksThatARestoredNodeLacks`, `TestNodeOfAnEarlierReleaseCausesNoDoubleCount`, `TestCopyCompletesTheMinuteOfABackup`, `TestBackupWithTwoRevisionsOfABlockCountsTheLater`.
