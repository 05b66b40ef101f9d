# A node with diverged metadata answered from the lost history

**Found by** a model that traced an intermittent failure of `TestFalseConfirmationStopsOnlyTheDivergedReplica`. The CLI had failed over to that node.

**Symptom.** After a false `confirm-disk`, the node with the lost history returned. Its `tenant list` and `tenant get` had the lost tenants and not the later ones, and its `tenant create` failed with "committed, but tenant does not exist any more".

**Cause.** A synchronization compared only version numbers, and the lost history had the higher one.

**Fix.** The metadata leader also answers with the term of its version and with its own. A copy at that version must have the first, and a later one at least the second.
A node whose copy has not, or whose metadata replica has diverged, refuses every synchronization and every lookup of a tenant with `UNAVAILABLE`, leads no group, and reports `metadata_diverged`.

The first idea was to refuse only if the replica had diverged. That misses the nodes outside the metadata group, and the time before the leader's first message.

**Cost.** One atomic load for each lookup of a tenant. A leader of 2c5a5ba7 sends no terms, so beside it only the replica's divergence counts.

**Tests.** `TestSyncRefusesMetadataOfALostHistory`, and `TestFalseConfirmationStopsOnlyTheDivergedReplica`, which now asks that node.
