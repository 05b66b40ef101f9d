# Replacing a silent leader within 300 ms

## Problem
A power loss at 200,000 writes/s stopped a machine's groups for 634 to 656 ms. The machine resets its connections only after 424 ms
([leader-health.md](leader-health.md#elections)), so two timeouts ran in parallel: 500 to 650 ms in the followers, and 500 to 600 ms in the SDK.
The same machines' links stall for 100 to 130 ms several times a minute, and an idle leader sends only every 100 ms.

## Options
| Followers | Assessment |
|---|---|
| An election timeout of 150 ms | Not built. An idle leader would have 50 ms of slack, and faster heartbeats cost an idle node over half of its CPU time again |
| Pings after a short silence | Not built. It needs two timeouts in a row, and a loaded leader already sends a frame every millisecond |
| **Three ticks without any frame from the node, plus twice its longest gap in the last 32 ticks** | 150 to 200 ms under load, and 250 to 300 ms when idle. No new message |

The pre-vote succeeds only once both followers have found the leader silent, so a stall of one link or of one follower changes nothing. The old timer remains
for a leader whose node is heard, and for the leader's own quorum check.

| SDK | Assessment |
|---|---|
| A `SilenceTimeout` of 150 ms | Not built. Each stall of a client's link would abandon its attempts and send them again, and a distant client could not use the default |
| **After 150 ms without a result or an echo, ask another replica who leads** | The client leaves the node only when the cluster has. A false suspicion costs a ping and some lookups |

## Results
| | Before | After |
|---|---|---|
| Simulator, 60 power losses without a reset: median, longest | 544, 655 ms | Each under 300 ms |
| Three machines at 50,000 writes/s | | 266, 248 ms |

In the simulator, a leader that had been idle or absent within the last 1.6 s took up to 571 ms. That is the price of the gap term.

## A leader that has lost only its peers
It still echoes its clients' pings, so they wait until it steps down. Raft checks the quorum at the end of fixed periods of 500 ms, and a zone's partition at
50,000 writes/s gave an outage of 1,141 ms although the others had elected after 200. The replica now counts from each follower's last answer.
Stepping down after 150 ms was not built: a stall of the leader's inbound link alone would then cost an election.

## False suspicions in the SDK
With 500 TLS clients on an overloaded host, the first version spent about 20% of the generator's CPU time and 8% of the nodes' on lookup connections. A client now
counts the silence in steps, skips replicas that are silent too, and waits 8 s after a false suspicion.
