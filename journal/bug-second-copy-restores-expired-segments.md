# The second copy of a bucket restored expired segments

**Found by** a model that tested changes of `--archive-url`, as a lead in a patched build. A simulator test confirmed it.

**Symptom.** A leader deleted expired segments in the new bucket, and the second copy brought them back. Those of an idle tenant stayed until the next leader change.

**Cause.** A leader repeated a log's pass only after its start or its key horizon had advanced.

**Fix.** After a change of the URL, the first 24 hourly passes of each term and location cover all logs from before the change. So does every 24th afterwards, because no node learns when the copy has ended.

**Rejected on paper.** The finder's patch had only the first 24 passes, and so missed a later copy. Hourly passes without an end would cost requests for every idle tenant.

**Cost.** Each such pass takes the listings and reads of a term's first one, for each of those logs that has expired keys. After a copy that ends later than the hourly passes, the segments stay for up to a day.

**Test.** `TestExpiredSegmentsThatTheSecondCopyRestoresLeaveTheBucket`.
