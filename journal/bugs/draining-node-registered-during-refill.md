# A draining node's empty directory was registered during another refill

**Found by** a model that tested the core.

**Symptom.** A node that was being drained started without its volume while another member of its group was refilling. It was registered, which gave up its intact directory, and the group lost its quorum.

**Cause.** The [rule against a second registration](second-empty-node-registered-during-refill.md) exempts a node when a member of its zone is leaving the group, because that change can wait for it. The draining node counted as that member itself.

**Fix.** The leaving member must be another node. The check is no part of `Apply`, so no replica's result changes.

**Test.** `TestDrainingNodeIsNotRegisteredWhileItsGroupRefillsAnother`.
