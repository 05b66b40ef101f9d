# BBR stalls replication every 10 s (fixed)

**Found by** a model that sampled the peer connections of separate machines.

**Symptom.** On hosts whose default congestion control is BBR, at an MTU of 1,500, payments had a p99 of 93 to 98 ms at 25,000/s beside a slow zone.

**Cause.** BBR's probe of the round trip limits a connection to 4 packets for 200 ms. With one slow replica, every commit needs that one connection.

**Fix.** Nodes and the Go SDK replace BBR by Reno. [The measurements and the cost](../link-stalls.md).

**Test.** `TestDialedAndAcceptedSocketsKeepAnyDefaultButBBR` fails without the fix on a host with that default.
