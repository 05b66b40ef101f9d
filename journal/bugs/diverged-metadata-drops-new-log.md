# A node with diverged metadata deleted the logs of new tenants

**Found by** a model that tested replication.

**Symptom.** After a confirmed old disk, the node with the lost history returned, stopped its metadata replica, and led other groups. It dropped the logs that its metadata did not list.

**Cause.** A leader compared only the number of its metadata version with what its group required.

**Fix.** `--accept-data-loss` now [gives that node's disk up](confirmed-disk-keeps-log-epoch.md). For a false confirmation without the flag, a node whose metadata replica has diverged serves no group, and hands off each that it wins.

**Test.** `TestNodeWithDivergedMetadataLeadsNoGroup`.

**Cost and limit.** A group that such a node wins pauses for up to a second. After a [false confirmation](false-confirmation.md), a node notices nothing before the first message of the metadata leader, or if it is no member of that group.
