# An independent review of the request paths

A model that wrote none of them read the polled streams, the SDKs' replacement of streams, the bound on gRPC's refusals and four earlier fixes, and tried the likeliest failure of each. All runs shared 12 busy cores.

## Found

| Defect | How it showed | Change |
|---|---|---|
| The [bound on queued refusals](bugs/unread-refusals-exceed-memory.md) closed the connections of stock clients | 77 to 98% of 4,000 concurrent calls of grpc-go failed, and none with c141ecf | Further frames reserve memory. No connection closed with 30,000 calls, [unless 10,000 are refused](bugs/refusals-before-window-update-close-connection.md) |
| Python and TypeScript reported `UNAUTHENTICATED` for a call that expired while its stream moved to a valid token | `fairlog check` with `rotate-key` failed once for each SDK, in two runs | It is `UNAVAILABLE`, as in Go |
| Both kept a connection to each replica after one change of leader | 3 connections for one tenant, still after 65 s in Python | They close the streams to former leaders, and idle channels after 30 s. TypeScript then had 1 after 40 s |
| `fairlog check` never had over 64 streams | It had four SDK clients | Each client above 32 has its own |

grpcio 1.83 [keeps the connection](bugs/python-idle-connection-stays-open.md) of an idle channel until Python's collector frees its finished calls: a client with one append a second still had 3 after 65 s. With a timeout of 2 s it had 1 after `gc.collect()`,
and grpcio 1.62 had 1 without that. Closing the channel itself would cancel a call that has just started.

## Not found

- **A worker that TLS key updates hold.** The guess was that one `Read` of `crypto/tls` handles them without end. Go 1.26.8 closes the connection at the seventeenth in a row.
  Beside bursts of 63 empty messages with 15 updates each, every 10 ms, another stream had a p99 of 0.7 ms and a maximum of 18 ms (alone: 1.4 and 4 ms; one run, with a mock engine).
- **A wrong outcome or a data race in the polled paths.** Two runs of `fairlog check --tls --clients 96` passed, with kills, pauses, key rotations and moves: 90 s with the race detector in the clients, and 60 s with it in the nodes, which also had wipes and lost quorums.
  The first one's coverage includes the SDK's workers, `replaceStream` and `closeUnusedStreams`.
- **An intact node that a key's suspension locks out.** A recovery refuses while such a node is down, and while a running one lacks the newest key.
- By reading only: lost wake-ups, reused descriptors, `ReuseRecords`, which is off by default, repeated trims, `HasBacklog` and the division of packs. The builds for darwin and arm64 were vetted, and not run.

A node with stalled HTTP tails stops after 9.6 s because it waits for responses in progress until `--shutdown-timeout`, less 0.4 s. That follows its handoff, and was left.
