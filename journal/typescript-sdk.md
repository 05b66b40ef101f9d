# The TypeScript SDK

## Problem

A Node.js service had to write a client of its own, which took 2 s to leave a frozen leader. The targets were 15,000 appends/s from one process,
and under 500 ms to leave a frozen leader. The routing, the windows, the writer's chains and the tail are those of [the Python SDK](python-sdk.md).

## Design

| Decision | Alternative | Reason |
|---|---|---|
| protobuf-es | ts-proto | 5,181 generated lines against 20,311, with `bigint` and the JSON mapping. Their speeds were not compared, because the first run met the target |
| One CommonJS build | A build for each module system | `import` and `require` get the same classes, so `instanceof OutcomeUnknownError` cannot fail between them |
| Every wait of an attempt goes through `Call.waitFor`, which an abort rejects | An `AbortController` for each attempt | A promise cannot be canceled. The send must leave its queue in the same turn as the abort, or a refused append could still be written |
| An abort ends a call with its outcome, and the signal's reason as the cause | Throw the signal's reason, as `fetch` does | The caller needs the outcome and the key |
| `submit` returns `{ result }` | `append` and a separate `ready`, as web streams have | A promise of a promise is flattened. The obvious loop then has backpressure, and throws after a failure |
| Lone surrogates and unknown options of an append are refused | Accept them | UTF-8 would make two keys equal, and a misspelled `key` would be replaced by a random one |
| The generator is protoc-gen-es 2.11 | 2.17 | It needs Node.js 22 |

## What grpc-js changes

- It reports a status other than OK without waiting for unread messages. A node's final `NOT_STORED` covers the appends that it has not answered, but the client
  cannot tell those from appends whose answers were discarded. They are all unknown here. This is a precaution: no run showed a discarded answer.
- It sends an IP address as the TLS server name. Node.js 20 warns, and Node.js 26 refuses, so no TLS connection to an IP address worked there.
  The SDK sends a placeholder and verifies the certificate for the address. The tests now also run on the newest Node.js.

## Figures

[Performance](../docs/performance.md#python-and-typescript-sdks) has the benchmark. Its first run, before any tuning, had 26,595 appends/s for the callers, 34,170 for the writer,
and at most 318 ms for a frozen leader. The path of an append was not tuned after it.

Two single runs with TLS on 16 busy vCPUs, before and after the writer's backlog moved from an array to `Queue`:

| Load | Before | After |
|---|---|---|
| 100,000 submissions without `await` | 10.8 s | 3.4 s |
| 50,000 appends started at once, three times. The change does not affect it, so it shows the noise | 5.3, 4.3, 3.3 s | 2.6, 2.9, 2.2 s |
| Start of a tail of 3,000 tenants | 1.8 s | 1.7 s |
| With a frozen node, an append to each of them, until the tail has all | 0.59 s | 0.36 s |
| 5,000 appends to a throttled tenant: stored, throttled, unknown | 793, 4,199, 8 | 848, 4,142, 10 |

## Checks

Histories through the driver passed with kills, pauses, partitions, moves and transfers, and once on 6 nodes for 50 s with the default faults.
The planted defect, a client that forgets its unanswered sends, violates `refusal`. Twelve mutations each failed a test: of the outcome rule, a stream's final refusal, the window,
the withdrawal of a send, the copy of records, the writer's chain and tenant ID, the recipient, the certificate's address, token rotation, probes, and the headers of a large append.
IPv6, DNS changes, HTTP proxies, bundlers, Bun and Deno were not tried.
