# A stalled leader blocked its groups before it had handed them off

**Found by** a model that tested isolation.

**Symptom.** With imports and 64 groups, a stalled fsync held in-share appends for about 1 s.

**Cause.** The unsynced bytes reached their limit, which blocks every group that the node leads, while it handed off one group per 50 ms.
Admission also ignored the leader's backlog once its disk was flagged slow, so imports kept filling it.

**Fix.** A slow node with a third of the limit hands off all groups at once. At the limit it does so without a verdict, if its disk is much slower than
the quorum that would replace it. Admission holds bulk work at its floor meanwhile.

**Test.** `TestWriteBacklogStartsAllTransfersOfASlowNodeAtOnce`.

**Cost.** One stall that fills the backlog now moves all of a node's leaderships, however short it is.
