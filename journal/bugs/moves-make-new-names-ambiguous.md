# An upgrade step omitted clusters that it applies to

**Found by** a model that tested the clients. In a cluster that cd4b575 had founded, three moves and no deletion made every new tenant refuse offsets without a log epoch.

**Cause.** The IDs of intermediate logs have no owner, like [those of a tenant that the first release deleted](upgrade-forgets-deleted-names.md). The metadata cannot tell them apart. The step named only deletions and readers.

**Fix.** It names moves, replaced nodes, conditional appends and trims. The behavior is unchanged, so there is no new test.
