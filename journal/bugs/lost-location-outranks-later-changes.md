# A lost change of the URL outranked all later ones

**Found by** a model that tested restores after changes of `--archive-url` on real processes. It was not released.

**Symptom.** A recovery of the metadata lost a restore and a change of the URL. After a further, verified change, the cluster had no problem, but a restore from its bucket refused every tenant.

**Cause.** `next_id` orders the locations. The lost restore had raised the counter by more than a recovery skips, so the record of the lost change counted as later than each catalog.

**Fix.** An announcement has the highest `next_id` of the later changes that its bucket records, and the counter skips it.

**Cost.** One listing for each announcement.

**Test.** `TestChangeOfTheURLSupersedesALostChangeWithAHigherCounter`.
