# A change of the URL to a copy split the chains

**Found by** a model that tested the archive.

**Symptom.** During a rolling change, replicas dropped records that only the old bucket had. The status showed no problem.

**Cause.** A copy has the marker too.

**Fix.** A node whose URL is new stores `locations/NONCE` and names it in the metadata before it uploads a log. Every node uses only a bucket with that object.

**Tests.** `TestNodesLeaveABucketOnceOneUsesACopyOfIt`.

**Cost.** Format version 3. Nodes with the old URL upload nothing until their restart. What was uploaded between the copy and the first restart needs a second copy.

**Rejected.** Requiring equal URLs: two endpoints of one bucket would stop all uploads.

**Expected to fail.** `TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord`.
