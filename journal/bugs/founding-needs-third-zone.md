# A new cluster needed its third zone

**Found by** a model that tested the operator's procedures.

**Symptom.** With zones a and b running, two of three groups waited for zone c.

**Cause.** A group's founders have its two lowest replica IDs, and the IDs followed the rotated order of preferred leaders.

**Fix.** The first metadata numbers each group's replicas by zone. Choosing founders by zone in the restart rule instead would change them when the format version rises, and two sets of founders can found a group twice.

**Test.** `TestFirstTwoZonesFoundEveryGroup`.

**Cost and limit.** Founders must be initialized by one release, as before. With more than three zones, two are no majority of every group, so each group needs the first two of its own.

**Open.** With any number of zones, a new cluster starts completely without its last zone by name, but not without an earlier one that is among a group's first two.
Two different pairs of a group's three members share one node. If both pairs could found the group, the first would do so, and the second would do so again with an image of that node
from before its first start: neither of its disks has met the first founding. So one restored disk would split the group, and only one fixed pair is safe. For the metadata group this is inherent.
A data group could use any pair if the metadata recorded each founder's first boot beforehand. That is a new input to the restart rule for a wait that occurs once, and was not built.
The first pair would have to wait for that record too, and a recovery of the metadata group can lose it, after which an image could found the group again.
`TestClusterIsFoundedWithoutItsFirstZone` and `TestDataGroupIsFoundedWithoutItsFirstZone` are expected to fail.
