# Charge input first, reserve responses, and end only the faulty call

Models that tested 2c5a5ba7 found 15 ways for a client to exceed a limit or to disturb other tenants. They have three causes.

| Cause | Invariant | Where |
|---|---|---|
| grpc-go and `http.ServeMux` answered requests before admission | They get only valid input, and each request is charged by its size. A refusal has a small size | `directgrpc.Header.validate`, `checkLibraryCall`, `refuseUncleanPaths`, `payForAnonymousRead` |
| Only pages had a reservation | A call keeps a small constant reachable, and reserves the rest until it is written | `requestStream.SendMsg`, `reserveResponse`, `detachAppends` |
| The node could only close a connection | A call's fault resets its stream | `caller.resetCall` |

The tests take their cases from the service descriptions, the routes and the frame types, so a new method or route is tested without an edit.
They assert charged work, reserved bytes and the live heap. Each failed when its part of the change was removed.

## Options

All but the last were judged by reading, and not built.

| Option | Decision |
|---|---|
| Admit every call in `directgrpc`, and let the tap handler look the result up | No. grpc-go can drop a call before the tap handler, which would leak its reservations, and the context must derive from its own. The token is looked up twice instead |
| Let a large response wait for its reservation | No. It exists already, so the waiting ones would be unbounded. It tries `response_bytes`, then `message_bytes`, and is otherwise refused |
| Limit each field that a response can repeat | No. The next method would add another |
| Send `RST_STREAM` to both sides | No. grpc-go's queued frames would follow it, and the reservation would end while its writer still has the buffers |
| Give grpc-go a `WINDOW_UPDATE` of 0 bytes | Yes. That is a stream error, so it drops the stream and writes the reset in order. `directgrpc` changes the code to `INTERNAL_ERROR`, because Go's HTTP/2 client avoids a connection after `PROTOCOL_ERROR` |

## The cost for an ordinary append

One client sent sequential appends to the server with a mock engine, in one process on 4 cores of a machine that other jobs overloaded.
The builds alternated, for three runs of 10,000 calls each. The processor time includes the client.

| Append | Processor time in µs, before | After | Allocations | Charged work in µs |
|---|---|---|---|---|
| Unary gRPC, 1 KB | 205, 185, 162 | 204, 166, 149 | 114, unchanged | 87.5, then 87.6 |
| Unary gRPC, 20 KB, through grpc-go | 376, 393, 375 | 368, 389, 384 | 172, then 173 | 130.6, unchanged |
| HTTP, 1 byte | 178, 201, 141 | 195, 208, 196 | 114, unchanged | 54.6, unchanged |

The noise exceeds any difference for gRPC. HTTP was slower in these pairs, and in two of three earlier ones. Its only new step is the check of the path.
On a real cluster of three nodes on 3 cores, the leader's processor time for each of 6,000 sequential HTTP appends was 358, 283, 332 and 357 µs before, and 313, 324, 312 and 299 µs after, in alternating runs. So that was noise.
The SDKs' streams were not measured: they get one addition for each result.
A first version allocated once more for each call, because a closure captured the grown `callHeader` by reference.

## Stock clients and proxies

grpcio sent 30 calls each of small and large appends, invalid tokens, mismatches of 100 streams, reads and an unknown method, beside a `Tail`: directly, through nginx 1.22 and through HAProxy 2.6.
Each got its status. The exception is as before the change: HAProxy cancels most refused calls whose request of 300 KB is still arriving.

## Not covered

- A response is unreserved while its handler builds it. 500 concurrent listings of 90 KB took a node to 385 MiB of its 512. `/metrics` and the profiles have no reservation, and need a token for all tenants.
- With a valid token, a byte of an HTTP body costs 2 ns even in chunks of one byte. Eight such connections took a node to 1.2 of 4 cores, of which the tenant's part is 1.
- A tenant's tails can fill its own part of `calls`.
