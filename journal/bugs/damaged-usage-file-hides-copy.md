# A damaged usage file hid its intact copy

**Found by** a model that tested the product, as a lead. Another reproduced it on three nodes.

**Symptom.** After a node's usage file was emptied, as a power loss can leave it, `GET /v1/usage` had 0 of 50 appends and named the node as missing. Another node had an intact copy.
A damaged copy likewise hid the earlier revision on a restored disk.

**Cause.** A query chose between the two files of a block by their names alone.

**Fix.** A node reports the blocks that it could not read, and counts no record of them. A last round of calls reads each from the other node that has listed it.
The source counts as missing only if that fails, or has an earlier revision.

**Cost.** One more round of calls while a file is damaged; it is not repaired. Without a copy, a query for all tenants no longer counts the chunks before the damaged one.
Both nodes and the one that is asked must run this release.

**Tests.** `TestCopyReplacesADamagedFile`, `TestEarlierRevisionReplacesADamagedCopy`, `TestPagesCountPartlyDamagedFilesOnce`.
