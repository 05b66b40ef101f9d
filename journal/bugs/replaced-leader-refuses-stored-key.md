# A replaced leader gave the retry of a stored append a final `QUOTA_EXCEEDED`

**Found by** two models, which tested the core and the clients, with a pause of the leader.

It has the cause, the fix and the tests of [the answers from a deleted tenant's keys](replaced-leader-acknowledges-deleted-key.md).
