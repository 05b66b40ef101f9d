# A copied location keeps the old bucket in use

**Found by** a model that fixed [a related bug](reverted-url-counts-as-complete.md), from reading. A simulator test with two buckets confirmed it, and so did real processes.

**Symptom.** A node with bucket A is cut off while the others change to B, and B is copied into A. The node then leads, uploads a segment to A, and the replicas evict its records. B lacks them, and the lag is 0.

**Cause.** A node accepted any bucket that has `locations/NONCE`, so that nodes can have different URLs of one bucket. It could not tell that from a copy which had preceded its first probe.

**Failed attempt** (not merged). A node announced its own URL again after each URL that it had not seen. The test then showed the lag, but the one node moved the whole cluster back to A.
With three URLs of one bucket, the location changed 4 to 6 times instead of at most 3, in all 17 cases of `TestNodesWithDifferentURLsOfOneBucketAnnounceEachOnce`. Each change restarts the verification of every segment.
By reading, it also misses a second change to B. Announcing after every change would never end.

**Rejected on paper.** Uploading only at the location's own URL: nodes with other endpoints of one bucket would archive nothing.

**Incomplete fix.** A node that announced a location deleted an object of the earlier one, and a node with another URL looked for that deletion.
A copy that also deletes makes A equal to B, so no content of A can tell them apart. That code is removed.

**Fix.** The node asked whether B's writes reach its bucket, but its uploads need the opposite direction. It now stores a random object in `challenges/`, and asks the other nodes to look for it.
Only one that has the location's URL, or has passed this test, answers. If the object is missing, or four challenges get no answer, the node announces its own URL again, as after a restart.
The nodes with B then report `archive_failing`, and the chains are verified again.

**Cost.** For each location, a node with another URL makes two requests, and so does each that answers. If none answers, its uploads wait for about 20 s, and the verification starts again.

**Limit.** A replication from A to B that is faster than the call makes the two count as one bucket. It then copies the node's uploads too, so it must run until the last node has B's URL.

**Tests.** `TestNodeLeavesABucketThatReceivedTheNewLocationBeforeItsProbe`, `TestNodeDetectsAReverseCopyWithDeletionsBeforeItsProbe` and `TestNodeAnnouncesItsURLIfNoNodeAnswersItsChallenge`.
