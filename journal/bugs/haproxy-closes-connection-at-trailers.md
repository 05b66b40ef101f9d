# HAProxy 2.6.12 closes a backend connection at a call's trailers

**Found by** a model that tested the [direct path](../direct-path.md) behind proxies.

**Symptom.** HAProxy traces "Unrecoverable error decoding H2 HEADERS", and every call on that connection fails.

**Cause.** The defect is HAProxy's. A relay between it and the server decoded each response frame with `x/net/http2`, and checked HPACK, the continuity of header blocks, and the order of each stream's frames.
32 callers on one connection sent appends and reads, for one run of 8 s each:

| Server | Frames | Invalid ones | `GOAWAY` from HAProxy |
|---|---|---|---|
| fairlog, reads of up to 1 MiB | 26,876 | 0 | 1, `INTERNAL_ERROR` |
| grpc-go alone, responses of up to 1 MiB | 43,960 | 0 | 0 |
| grpc-go alone with fairlog's write buffer of 64 KiB, responses of up to 64 KiB | 118,905 | 0 | 64, `INTERNAL_ERROR` |

Wrong frames would get `PROTOCOL_ERROR` or `COMPRESSION_ERROR`. The symptom fits [HAProxy's issue 2388](https://github.com/haproxy/haproxy/issues/2388), fixed in December 2023:
trailers arrive while the stream's earlier data is still buffered. No later HAProxy was tried, and the load had no resets.

**Open.** Nothing here can fix it, so it has no test.
