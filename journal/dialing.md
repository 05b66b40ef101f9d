# Verifying the recipient, and slow lookups

## Problem

A connection that [reached the wrong node](bugs/reused-ip-pins-connection-to-wrong-node.md) was never replaced, and
[lookups of 2.5 s](bugs/slow-lookup-fails-every-dial.md) outlasted every dial.

## Who verifies

Only the last option was built.

| Option | Assessment |
|---|---|
| The client calls an identity method after each dial | A round trip on the path away from a frozen leader. gRPC redials without notice, and each SDK needs the logic |
| `GetRoutesResponse` names the answering node | Covers one of a node's four connections |
| The node compares `:authority` with its metadata | Also repairs released clients. But after nodes swap literal addresses, it refuses the `node update` that corrects them |
| The call names its recipient, and another node refuses it and closes the connection | No round trip, and the refusal precedes any effect. An SDK adds two headers |

Route lookups and calls for any node omit the node ID, so a client learns that an address belongs to a new node. A valid token overrides the cluster ID,
so a client with `GetToken` survives a restore under a new key. The connection closes after 1 s, because the client must first read its refusal.

The framed stream's first frame cannot grow, since c141ecf takes all of it for the token. So the node's reply has its ID.
On a mismatch or `UNAUTHENTICATED`, the client opens a gRPC stream, where the node decides.

## Lookups

`internal/platform/dialer` serves the SDK, the CLI, forwarding, relays and peers. A lookup outlives its dial. A later dial waits 20 ms for a new result,
and then uses the previous one, which is safe because the recipient is verified. An address with a proxy stays with gRPC, whose custom dialers disable proxies.

**A wrong guess:** that the kept result and a longer `MinConnectTimeout` would suffice. With a custom dialer that takes 5.1 s, the test still failed at 15 s,
because probes close the connections of a silent node. A connection in its first dial or handshake is now left to `MinConnectTimeout`, 10 s by default.
The cost: a handshake that a proxy discards is replaced after 10 s instead of 2.5 s.

The Python SDK already connected with lookups of 5.1 s (first appends after 5.4 s, with gRPC's native resolver). It had the other fault, and gRPC kept a lookup's result for 30 s.
After three nodes exchanged addresses and the names were updated, it still failed after 20 s. It now appends after 2.5 s.

## Leaving a frozen leader

One Go client, three local nodes on 8 cores, SIGSTOP, five freezes in each run. The runs alternated. Milliseconds until the next acknowledgment:

| | Medians | Maxima |
|---|---|---|
| 97e72d84 | 273, 277, 303 | 473, 482, 572 |
| 4885f198 | 284, 305, 270 | 617, 524, 559 |

Each run of either version has one freeze near `SilenceTimeout`, which was not traced.

## An address swap under load

Three local nodes, with the Go SDK, the TypeScript SDK and forwarded unary calls. Two nodes were killed and restarted at each other's gRPC and HTTP addresses, and a new node ID later took a lost node's addresses.
No SDK append failed or had a wrong offset. The SDKs' appends to the two nodes waited until `node update`, and resumed within a second of it. The swap needs a third address, because each belongs to one node.
Until then, the status said `no_leader` for a group whose leader sent no report; it now takes that leader from the followers' reports. A swap of peer addresses was not tried.

## Limits

- A client learns the cluster ID from its first route lookup. If that reaches another cluster, the call gets `UNAUTHENTICATED`.
- Two clusters with one key have one ID. Nodes of c141ecf do not verify, and its clients send no recipient.
- The first call to each name waits for a whole lookup, also after a failover. A forwarded call can time out once meanwhile.
- A peer's TCP handshake still has 1 s, and the CLI's first request 5 s after the lookup unless `--timeout` is set.
