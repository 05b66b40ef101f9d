# A forwarded Tail hung on a half-open connection

**Found by** a model that tested the [fix of a Tail's retries](tail-retries-exhaust-forwarded-reads.md), of which this was a regression. After a partition of 12 s that left
the forwarder's connections half-open, a Tail with pages above 32 KiB delivered nothing for 45 s, although new connections worked.

**Cause.** A retry waits for a leader in a remote watch, on the connection of `ConnectNode`. The client replaced a silent connection only for calls that it tracks,
and large reads use another client.

**Fix.** `peerClient.connectNode` probes a connection that has been silent for 500 ms, with the existing `probeLane`. If no byte arrives within 2 s, the connection is replaced.
The record arrived 1.4 s after the partition. With two paused replicas, retries still hold no forwarded read.

**Test.** `TestHalfOpenConnectionOfWatchesAndClusterCallsIsReplaced`.

**Cost.** At most two `GetRoutes` a second for each peer, while such calls are made. A forwarded cluster call to a node that is paused for 2 s
can end with an unknown outcome before its deadline, as it already could beside forwarded log requests.
