# The direct path of unary calls

Unary gRPC and HTTP calls reached 41 to 61% of the rate of the SDK's unbatched protocol, against a target of 70% and a goal of 90%.
[Leaner use of grpc-go and `net/http`](request-paths.md#the-cost-of-a-unary-call) had no more to give: a third of a gRPC call was the library's stream, context, timer, queue and
writing goroutine, and a quarter of an HTTP request was its background read, deadlines and response writer. The engine's own read and lookup were about a tenth of their calls.

## Options

| Design | Protocol code of our own | Verdict |
|---|---|---|
| The libraries alone | None | Misses the target. It is the baseline below |
| Take the calls from the libraries, and run the same handlers | 820 lines for gRPC and 550 for HTTP, with comments | **Chosen.** One mechanism serves every unary method of `LogService`, and no rule exists twice |
| Also submit appends as messages of an `appendStream` | The same, and a second entry to admission, forwarding and timeouts for each method | Not built. A prototype without those took 54 µs beside the SDK's 50, so it is the way to 90% |
| Replace grpc-go's transport | Somewhat more, by estimate | Not built. It would remove the shared windows and `streamTable`, but move tails, uploads and administration to new code |

The package comments of `directgrpc` and `directhttp` describe the two paths. Three parts of the first plan were wrong:

- **A reserve of the send window.** The plan withheld a few KiB from the client's `WINDOW_UPDATE` frames for direct responses. A client returns its window only after a quarter or half of it is used,
  so the reserve would run out, and most calls would go to the library. Now both sides may use the whole window, and the library's frame waits if its part is gone. That also lets a page of any size be direct.
- **Passing every `PING` on.** grpc-go forgives frequent pings only after its own responses, and stock clients send one for each response to estimate the bandwidth. They would get `too_many_pings`.
- **A wrapper below `net/http`.** It cannot know where a request starts if the server has buffered a pipelined one. `Hijack` returns those bytes, so a connection changes servers only between requests.

## Results

`unary.yaml --tls` on tmpfs: 512 connections with one call of 1,000 bytes in flight. Each of three nodes has one core and is saturated, and the generator has five.
Four clusters ran at once on a 32-core host with 0 to 2.5% steal time. Three alternating runs of c2809b1d and f9c9563f, with 3 to 6 scored seconds.
Each percentage is of the SDK's rate in the same round. That rate was 30,000 to 47,600/s, so equal builds differ by 15% and more.

| Call | Libraries: calls/s | % | CPU µs | Direct: calls/s | % | CPU µs |
|---|---|---|---|---|---|---|
| gRPC `Append` | 16,700, 23,300, 24,800 | 56, 50, 61 | 165, 120, 114 | 29,900, 31,900, 28,600 | 71, 67, 67 | 93, 88, 97 |
| HTTP `Append` | 13,800, 18,900, 18,800 | 46, 41, 46 | 201, 145, 148 | 27,200, 27,200, 26,700 | 65, 57, 63 | 103, 102, 104 |
| gRPC `Read` | 21,700, 20,400, 21,300 | 60, 44, 52 | 133, 143, 136 | 35,700, 32,900, 36,300 | 81, 79, 87 | 80, 87, 79 |
| HTTP `Read` | 23,100, 25,000, 22,000 | 64, 54, 53 | 126, 116, 132 | 30,700, 28,900, 30,700 | 70, 70, 74 | 94, 99, 94 |
| gRPC `LookupKey` | 24,200, 24,300, 21,900 | 67, 53, 53 | 119, 119, 132 | 33,200, 27,700, 33,700 | 76, 67, 81 | 85, 102, 85 |
| HTTP `LookupKey` | 20,700, 21,100, 21,600 | 69, 46, 53 | 138, 137, 133 | 32,500, 29,500, 34,000 | 78, 62, 80 | 88, 97, 84 |
| One tenant by gRPC, nodes of 8 cores | 31,800, 31,700, 31,800 | | 148, 142, 161 | 31,600, 31,700, 31,700 | | 122, 124, 124 |

One tenant's rate is what its prices allow, so the direct path only lowers its CPU and its p99, from 11 to 13 ms to 10 ms. A read is charged about 235 µs and a lookup 135, which is now too much.

Appends missed the target there, so 166ccb0e allocates less for each call. One cluster at a time on eight cores of a busy host, in three alternating rounds with 4 scored seconds:

| Protocol | Appends/s | % of the SDK's | CPU µs |
|---|---|---|---|
| SDK | 42,500, 48,600, 37,300 | | 65, 57, 73 |
| gRPC | 32,900, 32,600, 30,100 | 77, 67, 80 | 85, 84, 92 |
| HTTP | 31,500, 38,100, 28,200 | 74, 78, 76 | 87, 73, 97 |

**The medians meet the target, by less than the noise, and nothing meets the goal.** The previous build took 83 and 97 µs by gRPC in those rounds, and 82 and 96 by HTTP,
so most of the difference between the two tables is the host's. Reads and lookups were not measured again.

### Each change alone

CPU per append against the previous row's build. The first two rows are from alternating runs, and the others from clusters that ran at once on the same cores.

| Change | Result, for each run | Verdict |
|---|---|---|
| bae75e3c: the direct gRPC path, with workers in LIFO order | −20% for an append, −41% for a read and −28% for a lookup, in one run each. The first table has three more | Kept |
| 23d8b4a3: the direct HTTP path, with `http.ReadRequest` and no parser of its own | −24%, in one run | Kept. It reached 60% of the SDK's rate |
| 08709cad: a parser of 80 lines that reuses the request and its header | HTTP −5, −5, −4% | Kept, because HTTP misses the target without it |
| 6bb8f9eb: one context for an HTTP call, instead of three | HTTP −2, −2, −2% | Kept |
| c8188f51: a JSON body with only a key skips `protojson` | HTTP −2, −4, −7% | Kept. A body with any other field gains nothing |
| 166ccb0e: no copy of a request that has arrived, reused attempts, forwarding headers on demand, and a slice for a connection's calls | HTTP −5, −3, −9%; gRPC −4, −4, −1%. Its parts were not measured alone | Kept |

All frames of the library are now copied once more. Two pairs of runs on shared cores showed no cost beyond their noise: reads of 500 KB took 2,070 and 1,410 µs against 2,450 and 1,360,
and a tailed record 25.5 and 11.3 µs against 18.7 and 12.7.

### What remains

No function of the handlers has more than 3% of a call. Admission and its release take 6 to 7%, the attempt and its `select` 6%, HPACK or the HTTP head 3 to 4%, and JSON 5%. Most of that is cache misses
on objects that a stream creates once and a call each time. Sockets and TLS take 30%, as for the SDK.

## Tests

- A seeded model mixes direct and library calls in simulated time, with changing windows, and checks each frame against both windows. Of 17 planted defects in the two packages, the tests found 16.
  The other, a window that was not withheld, got a test of its own.
- One fuzz test compares each call's headers and data with what `x/net/http2` decodes. Another sends the same bytes to `net/http` with and without the direct path, and compares the responses.
  Its seeds found that `net/http` skips a line break after a POST, which the direct path now does too. Each ran for about 100,000 inputs.
- `fairlog check --tls` passed for 30 s with all faults, and again with the race detector.
- With grpcio, `node:http2`, `http.client`, `node:http` and curl on loopback, every call that could be direct was: 60 of 60 by gRPC, and 39 of 39 by HTTP. The first HTTP request after a large or other one is not.
- Not tried: Envoy, Java's client, and a network on which headers and data arrive more than 5 ms apart. Such a call goes to the library.

### A second review

| Defect | Fix |
|---|---|
| A `DATA` frame of the library waited until all of it fitted into the send window. A client that returns none of a partly used window stalled every call of the library | The frame is split |
| A connection that sent no `SETTINGS` got direct calls while the library was in its handshake, so it had no keepalive and got no `GOAWAY` | It is closed |
| After a client had reduced its HPACK table, a running direct call answered without the size update that RFC 7541 requires. No stock client was seen to fail | Each direct block repeats the size, so such a client's later calls are direct too |
| `grpc-message` escaped `,`, `/`, `;`, `?` and `#`, which the `decodeURI` of grpc-js leaves as `%2C` and so on | Only what the protocol requires is escaped |

- Appends, reads of 1 MB, tails, resets and short deadlines shared connections, with and without nginx 1.22 and HAProxy 2.6, through eight graceful restarts. No refused append was stored, and the race detector found nothing.
- HAProxy 2.6.12 sometimes closes a backend connection with "Unrecoverable error decoding H2 HEADERS", and a stored append is then sent again and answered as a duplicate. In one run of 20 s each, it closed 9 connections,
  and 2 with 97e72d84, which has no direct path. [The defect is HAProxy's](bugs/haproxy-closes-connection-at-trailers.md).
- 35 unusual HTTP requests got the same responses from both servers, but for two differences: a redirect is chunked, and a half-closed connection cancels a direct request only after 100 ms.
- 1,000 connections without a token, at `--memory-limit 512MiB`, raised the peak RSS from 39 MiB to 76 when idle, 258 with unfinished calls, 363 with unread refusals and 161 by HTTP.
  97e72d84 reached 71, 209, 391 and 120. Both exceed the 64 KiB that a connection is budgeted, and [a later run exceeded the limit](bugs/unread-refusals-exceed-memory.md).

## The pieces of a page

`page_sender.go` calls the `Write` method of grpc-go's transport stream by reflection, because its last parameter has an internal type. grpc-go 1.85 has no supported way to send one message in pieces:

- `SendMsg` and `PreparedMsg` take a whole message, and keep it until the client's window has admitted it.
- A `mem.BufferSlice` over a small ring could be refilled as its buffers are freed. That runs on the connection's writer, and a dropped page must be read from the disk again.
- Sending each piece as a message and removing the prefixes below the library would make its windows disagree with the client's.

## The neighbor's behaviors

All 73 behaviors of `neighbor` ran once at 272e02a1, with 2,000 plaintext connections and nodes of two processors on busy cores. That shows failed calls and memory, but not the p99, which was 3 to 28 ms without a neighbor.
Only `http2-settings` had failures or over 430 MiB, [from a regression that is fixed](bugs/first-read-of-frames-is-free.md). The direct paths' behaviors and the slowest others then ran on reserved cores with `-node-cores 1`.
The figures are the payer's worst p99 in ms, of one run each. The host was busy, and equal builds differ by a factor of ten.

| Behavior | c141ecf | Now | Behavior | c141ecf | Now |
|---|---|---|---|---|---|
| `http2-settings` | 13, 94 | 29; 162 before the fix | `forwarded-resolve` | 7 | 6 |
| `http2-small-data` | 285 | 11 | `reconnect` | 87 | 66 |
| `http2-abandoned` | 98 | 105 | `sdk-one-key` | 61 | 87 |
| `append` | 22 | 9 | `upload` | 22 | 24 |
| `read-small` | 10, 26, 21 | 118, 10, 7, 16 | `usage` | 11 | 14 |
| `http-append` | 7 | 5 | `read-records` | 24 | 8 |
| `lookup` | 236 | 18 | `trim` | 10 | 6 |
| `tails-and-write` | 16 | 9 | | | |

Both builds miss 20 ms beside `http2-abandoned`, `reconnect`, `sdk-one-key` and `upload`, and each had one failed call beside the first. The 118 ms did not recur, and was not traced. Nothing ran with `-tls`.
