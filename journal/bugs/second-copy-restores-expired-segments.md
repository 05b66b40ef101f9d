# The second copy of a bucket restored expired segments

**Found by** a model that tested changes of `--archive-url`, as a lead in a patched build. A simulator test confirmed it.

**Symptom.** A leader deleted expired segments in the new bucket, and the second copy brought them back. Those of an idle tenant stayed until the next leader change.

**Cause.** A leader repeated a log's pass only after its start or its key horizon had advanced.

**Fix.** After a change of the URL, every hourly pass covers all logs from before the change, because no node learns when the copy has ended.

**Failed attempt.** The finder's patch did that in the first 24 passes of each term, and the first fix also in every 24th afterwards, to save requests. The finder's script still failed:
its keys expire only after the clocks have settled for 10 minutes, which at its interval of 100 ms are 25 passes. It passes now.

**Cost.** In a cluster whose URL has ever changed, each pass takes the listings and reads of a term's first one, for each of those logs that has expired keys, also if it is idle.

**Test.** `TestExpiredSegmentsThatTheSecondCopyRestoresLeaveTheBucket`.
