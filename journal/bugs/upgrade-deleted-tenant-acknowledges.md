# During an upgrade, nodes acknowledged appends for a deleted tenant

**Found by** a model that tested mixed releases. A tenant was deleted and created again while its group was cut off. An append by name
got 200, and was in no log afterwards.

**Cause.** Format version 1 has no tombstones, so the deletion returned at once and freed the name.

**Fix.** An upgraded node refuses to propose a deletion at format version 1, as the receiver of the call and as the metadata leader.
If both still run the first release, its behavior remains.

**Cost.** No tenant can be deleted until the last node has left the first release.

**Test.** `TestDeletionIsNotProposedAtVersion1`.
