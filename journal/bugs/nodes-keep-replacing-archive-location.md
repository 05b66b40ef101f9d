# Nodes with different URLs of one bucket kept replacing its location

**Found by** CI: `TestArchiveThatOneNodeCreatedAtAWrongURLIsReplaced` saw no eviction for a minute. No release had the bug.

**Cause.** A node noticed its own announcement only at the tick after its next probe. If another node's had replaced it by then, it announced again, and two nodes could alternate. No upload ran meanwhile.

**Fix.** It also looks when its proposal ends. That test took up to 20.7 s in 57 runs before, and up to 4.8 s in 100 afterwards.

**Test.** `TestNodesWithDifferentURLsOfOneBucketAnnounceEachOnce`.

**Cost.** None.
