# The tenant gate

## Problem

Admission divided disk bytes. Everything before it was limited per stream, by fixed quarters, or not at all. In cd4b575:

- One tenant's 2,000 append streams took a node to 8 GiB. Four tenants' idle tails held all four quarters of its calls.
- A tenant limited to 1 MB/s, with 100 clients, held another at a p99 of 160 ms, because each refusal cost the event loop.
- Leaked connections used up a node's file descriptors, and at the connection limit `/metrics` was refused too.
- A throttled tenant's bulk appends and `Writer`s filled the buffers of an SDK client.

## Pools

| Rule | Result |
|---|---|
| A fixed quarter | Four tenants exhaust it |
| An equal part for each tenant | 3,000 tenants leave each too little |
| **At most a third of what is free** (the dynamic thresholds of shared-memory switches) | `n` tenants get `n/(n+3)`, and a reserve remains. It needs two counters and no lock |

Reservations cannot be taken back, so tenants that arrive one after another and never release leave `(3/4)^n`: 16 leave 1% of a pool.
The first request of a tenant that holds nothing only has to fit. The SDK's two buffers use the same type.

## gRPC's buffers

gRPC accepts up to 2 MiB for each stream that is not being read, which can account for half of the 8 GiB. These options were judged by
reading grpc-go 1.85, not measured.

| Option | Result |
|---|---|
| A 64 KiB stream window | Limits an upload to about 64 KiB per round trip, and a handler cannot widen it |
| Pause the socket while a handler waits for memory | gRPC's reader takes a whole window before the handler runs |
| Count the bytes that were read and not consumed | gRPC discards some without telling |
| **Never wait without a reservation** | A message that cannot be reserved is read in 16 KiB pieces, and each append is admitted or refused at once |

A stream whose client reads no results cannot be ended, because its status queues behind its data. Its connection is closed.

## Processor time

Refusing at once lets a flood spend the node's cores on refusals. A limit on concurrent calls does not help: most of the work precedes the
handler, and once every core is busy, Go polls the network late for everybody. So each tenant has a token bucket of estimated processor
time, and its sockets are not read while it is in debt.

The first version gave each waiter a time slot on arrival. But the cost of a socket read is known only after it is parsed, so a thousand
waiters would hold slots that ignore each other's cost. Waiters now form a queue, and only the first watches the debt.

The estimates are rounded from profiles, and are low by up to a half: on 11 cores a tenant is allowed 2.75, and its leader used 1.2 to 5.9 in all.
A charge of 5 µs for each append that is read held a lone tail at 268 MB/s on 8 cores, against 350 to 380 in cd4b575. It is 2 µs.
The 64 KiB of a connection and 32 KiB of a call are sums of buffer and stack sizes, not measurements.

## Client windows

The first plan was for the scheduler to publish each tenant's rate. A result can compute its own: the stream's unanswered cost on arrival,
over the latency. It needs no shared state, and divides among any number of clients. The engine only reports the queue time, without which
a distant zone would look like a queue and shrink the window to one append.

- The client at most doubles a window per round trip. Otherwise one append that passes without waiting releases the whole backlog.
- An append that has waited for half of its time is not sent. In a lasting backlog, all would reach the node about to expire.
- Waiting appends made the SDK's sweep visit 100,000 calls under its mutex: 18% of the generator's processor time. It now scans a table.

Clients without windows get refusals off the loop for the duration of the engine's hint. That would hide a stored key from its retry, so a
bounded number of refused appends still have their key looked up, in at most a sixteenth of a busy round. Under its own flood a tenant's retry can miss that too.

## What the measurements found

`go run ./internal/tools/neighbor`, on 32 cores. Memory and failures were right at the first run. Latency was not, and both causes were the
garbage collector, which no account covers:

| Behavior | Cause | Change |
|---|---|---|
| Forwarded reads of 16 MiB: p99 35 and 45 ms, with an idle leader | Probably the copy into the response, which cannot be preempted and so prolongs a pause | Large records are sent without a copy: 9.6 ms |
| Streams of 1 KB appends | A collection of 40 ms every 0.7 s | Appends, their copies and results are reused: one every 2.3 s |

## Results of 6daddfe

One run of 5 s for each behavior, on a 32-core machine with nothing else running, with 2,000 connections and `--memory-limit 1GiB`. No call of the payer failed.

| The neighbor | The payer's p99, ms | Peak RSS, MiB |
|---|---|---|
| Does nothing | 1.3 | 118 |
| Reads 1 MiB pages | 14.1 | 504 |
| Streams 1 KB appends | 10.1 (21.2 before the two changes above) | 586 |
| Tails and appends | 7.5 (27.1 before) | 525 |
| The 21 other behaviors | 1.8 to 7.0 | 263 to 661 |
| One client with 50,000 appends of one key, limited to 100 KB/s | 2.1 | 120 |

Beside other work on the same host, the streams and the tails gave 33 ms. `capped-tenant.yaml`, shortened to 10 s, gave 18.0 ms at dab427e and 30.5 ms here, with the generator
3.0 and 13.6 ms late. With two cores for each node, `cpu-overload.yaml --scale 2` stored 68% of what `capacity.yaml` did, with the payers' p99 at 193 ms.
The nodes then spent 15.9 µs per write instead of 11.3. The cause of that p99 was not found.

## The collector's settings

`GOMEMLIMIT` alone does not replace the tuner. The default limit is the machine's memory, so `GOGC` decides. Three nodes at 120,000/s on one 8-core
machine, two runs each, all with unsteady latency:

| Setting | Peak RSS, MiB | CPU per write, µs |
|---|---|---|
| The tuner | 520, 511 | 60.2 (the machine's first run), 44.9 |
| `GOGC=100` | 469, 390 | 48.3, 49.1 |
| `GOGC=300` | 716, 752 | 46.3, 46.9 |

The tuner stays, under the runtime's limit.
