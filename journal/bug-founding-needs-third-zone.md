# A new cluster needed its third zone

**Found by** a model that tested the operator's procedures.

**Symptom.** With zones a and b running, two of three groups waited for zone c.

**Cause.** A group's founders have its two lowest replica IDs, and the IDs followed the rotated order of preferred leaders.

**Fix.** The first metadata numbers each group's replicas by zone. Choosing founders by zone in the restart rule instead would change them when the format version rises, and two sets of founders can found a group twice.

**Test.** `TestFirstTwoZonesFoundEveryGroup`.

**Cost and limit.** Founders must be initialized by one release, as before. With more than three zones, two are no majority of every group, so each group needs the first two of its own.
