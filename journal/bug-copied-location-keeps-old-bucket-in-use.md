# A copied location keeps the old bucket in use

**Found by** a model that fixed [a related bug](bug-reverted-url-counts-as-complete.md), from reading. A simulator test with two buckets confirmed it, and so did real processes. It is fixed for a copy that deletes nothing.

**Symptom.** A node with bucket A is cut off while the others change to B, and B is copied into A. The node then leads, uploads a segment to A, and the replicas evict its records. B lacks them, and the lag is 0.

**Cause.** A node accepted any bucket that has `locations/NONCE`, so that nodes can have different URLs of one bucket. It could not tell that from a copy which had preceded its first probe.

**Failed attempt** (0a905eb, not merged). A node announced its own URL again after each URL that it had not seen. The test then showed the lag, but the one node moved the whole cluster back to A.
With three URLs of one bucket, the location changed 4 to 6 times instead of at most 3, in all 17 cases of `TestNodesWithDifferentURLsOfOneBucketAnnounceEachOnce`. Each change restarts the verification of every segment.
By reading, it also misses a second change to B. Announcing after every change would never end.

**Rejected on paper.** Uploading only at the location's own URL: nodes with other endpoints of one bucket would archive nothing.

**Fix.** A copy can add any object, so the evidence is a deletion. A node that announces a location stores an object in `announcements/`, and deletes those of the earlier locations.
A node with another URL whose bucket shows no such deletion announces its own URL again, as after a missing location. The nodes with B then report `archive_failing`, and the chains are verified again.

**Cost.** Three requests for each announcement, and one listing at each node with another URL. A second copy that just precedes that listing causes one more announcement.

**Remains.** A copy that also deletes what B lacks makes A equal to B, so no request to A can tell them apart. By reading, neither is a copy noticed after a node with another URL of A was killed during its announcement.
Copy A into B after the last node has B's URL, as the documented procedure does. That procedure has no copy into A.

**Tests.** `TestNodeLeavesABucketThatReceivedTheNewLocationBeforeItsProbe`. `TestNodeDetectsAReverseCopyWithDeletionsBeforeItsProbe` is expected to fail.
