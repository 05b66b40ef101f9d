# A backlogged Writer got a fifth of its reservation

Found by a model that tested isolation. After a pause of 0.7 s beside floods, a `Writer` with a reservation of 6,289 appends/s stored 1,200/s for good.

**Cause.** An append with `after_key` is queued only when its predecessor is proposed, so the tenant's queue was empty after each one.
An empty queue dropped the tenant's position in the promotion queue, and the successor started from the current promotion time: one append per round, whatever the share.

**Fix.** The position outlasts an empty queue within the round. It costs nothing.

**Test.** `TestBackloggedChainGetsItsShare`: 1,000 of 5,000 appends/s before, and 5,000 now.
