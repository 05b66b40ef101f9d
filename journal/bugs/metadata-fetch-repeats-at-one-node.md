# A failed fetch of the metadata was always repeated at the same node

Fixed.

**Found by** tracing why the scripts of [a lost move](move-saved-only-by-lost-leader.md) failed in their setup with `-script-seed 3 -streams -script-shards 3`. Neither streams nor shards were the cause.

**Trigger.** A restarted node needs newer metadata, and a peer that has it sends statuses but does not answer the fetch, as when only its bulk connection is lost.

**Symptom.** The node asked that peer five times in a row, 2.1 s apart, although others had a newer version. It did not vote meanwhile, and a move into its group waited.

**Cause.** The first status after a timeout started the next fetch. The timeout is a multiple of the statuses' period, so that status came from the same peer.

**Fix.** The next fetch goes to the node with the highest version since the last fetch began, and among equal versions to another node than the last.

**Tried first.** Starting that fetch at the failure left no time between fetches. A node that no peer could answer then never voted, and `TestErasureWaitsForAnUploaderThatRestartsOnOlderMetadata` failed.

**Test.** `TestFailedFetchIsRepeatedAtAnotherNode`. Both scripts now pass at that seed.
