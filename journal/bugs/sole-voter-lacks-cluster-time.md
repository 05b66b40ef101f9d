# A recovered node without any running peer refused all appends after its restart

**Found by** a model that reviewed recovery, from reading. A simulator test confirmed it.

**Cause.** `LogService` waits for the cluster's time while other nodes are registered. A recovery gives up only the members of its groups, so dead nodes of other groups stay registered.

**Fix.** A group's only voter accepts its own clock 5 s after its start. It takes its commit times from that clock anyway. It does not announce that time, so a peer's still replaces it.

**Test.** `TestSoleVoterHasTheClusterTimeWithoutPeers`.
