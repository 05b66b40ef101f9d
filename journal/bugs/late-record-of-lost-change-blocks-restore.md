# A copied record of a lost change of the URL blocked every restore

**Found by** a model that tested restores after changes of `--archive-url` on real processes. It was not released.

**Symptom.** A survivor that had missed an unrecorded change was recovered in the old bucket. The operator later copied the new bucket's objects into it.
The cluster had no problem, but a restore refused every tenant.

**Cause.** The copy brought the record of a change that follows the catalog's location. A restore expected the confirmation of a recovery, but this one had seen no record.

**Fix.** The metadata leader looks for such a record, and announces a location that follows it. The leaders then verify the bucket as after any change.
It waits while a recovery runs or the bucket lacks the recorded location, because the record then keeps that recovery from using an incomplete bucket.

**Cost.** One listing in four `--archive-interval`s, and one verification of the archive after such a copy. A restore is refused until that has ended.

**Test.** `TestNewLocationSupersedesALostChangeThatALaterCopyBrings`.
