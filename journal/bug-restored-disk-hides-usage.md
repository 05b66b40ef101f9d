# A node on a backup hid its usage history since the backup

**Found by** a model that tested the reports: 0 of 100 appends, without a warning, although another node had the copy.

**Cause.** A query read the copies only of a data directory that had not answered. A restored directory keeps its disk ID.

**Fix.** Each answer lists the IDs of the node's own and copied blocks, and the query reads the copies of those that their source lacks.

**Cost.** 16 bytes in a node's answer for each minute of the query, per 4,096 tenants. It needs both nodes and the queried one on this release.

**Tests.** `TestCopiesReplaceTheBlocksThatARestoredNodeLacks`, `TestNodeOfAnEarlierReleaseCausesNoDoubleCount`.

**Open.** A backup of a running node has the start of that minute's block, which hides the complete copy. A block has no version, and its size need not grow with its counts, so a query
would have to read both copies of every block. That was not built. `TestCopyCompletesTheMinuteOfABackup` is expected to fail.
