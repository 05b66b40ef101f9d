# A lost change of the URL kept two buckets in use

**Found by** a model that tested restores after changes of `--archive-url` on real processes. It was not released.

**Symptom.** A zone missed a change from bucket A to B, and recovered the metadata while the intact nodes with B's URL were paused. Those kept uploading to B, and no node reported a problem.
A restore from A exited with 0 and had 5 of 10 records.

**Cause.** The metadata named A's location again, whose object the first copy had brought to B. A node that had announced B took that location for a later one with another URL of its bucket.

**Fix.** A node announces its URL again if the metadata's location does not follow its own.

**Test.** `TestNodeAnnouncesItsURLAgainAfterARecoveryHasLostItsLocation`.
