# A leader that was cut off acknowledged appends from a deleted tenant's keys

**Found by** a model that checked histories, with a partition and a pause of the leader.

It has the cause, the fix and the tests of [the same bug after a pause alone](replaced-leader-acknowledges-deleted-key.md).
