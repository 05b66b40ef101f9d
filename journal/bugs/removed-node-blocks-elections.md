# A removed node in a restart loop kept a group without a leader

**Found by** the simulator, seed 2450846 at f640e4a.

**Symptom.** A removed node was restarted after each exit. Its group had two healthy voters, and no leader for a minute.

**Cause.** The node started its replica between fetching the metadata and its next tick, won the votes, and exited. Each vote restarted the voters' election timers, with a longer timeout.

**Fix.** A node that knows that it is removed starts no replica.

**Test.** `TestRemovedNodeStartsNoReplicaBeforeItStops`. **Cost.** None.
