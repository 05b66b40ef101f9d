# An upgrade was recorded as an outage

**Found by** a model that tested upgrades.

**Symptom.** After a rolling upgrade from c141ecf without a pause, every tenant had 21 s of `UNAVAILABLE`, and a warning covered all earlier time.

**Cause.** The minute in which the format version became 4 was judged as a whole, but leaders of c141ecf record no coverage. Likewise, those of 2c5a5ba7 do not record the end of their term, so their successors marked the minute as incomplete.

**Fix.** Below format version 4, a new leader covers the earlier part of its minute, as that of a new group does. It records its predecessor's term only from version 5 on.

**Cost.** A real outage in that minute, before the leader's start, shows only in the refusals. Rows that an earlier release has stored are unchanged.

**Test.** `TestUpgradeIsNoOutage`.
