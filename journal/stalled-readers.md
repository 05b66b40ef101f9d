# Stalled readers

A page has whole appends, of up to 16 MiB, and held its memory until its client had read it. So [four stalled readers filled `response_bytes`](bugs/stalled-readers-delay-other-tenants.md),
and other reads waited until their connections were closed, after 5 s plus 1 s per MB.

## Design

**A page is a cache of its log.** The node sends it in copied pieces of 32 KiB, so neither gRPC nor a blocked write refers to it. If other reads wait, a timer drops the page.
When the client has taken the piece, the node reads the records again, skips what it has sent, and compares a checksum of that. The client sees one ordinary message.

| Question | Choice | Alternative, and why not |
|---|---|---|
| When to drop | While others wait, after 500 ms, or after a pause of 50 ms, which doubles | At every stall: a slow consumer would double the reads of an idle node, and a trim would break its response. A fixed time is either long for stalled clients, or repeats a read of 16 MiB for each window of a distant one |
| A shorter second read | The response continues with further reads, because the encodings of appends add up | Requiring the same page fails once the records have moved to other files |
| A second read that fails or differs | The connection is closed, as it was for every such client | No status can follow half of a message |
| Writing half of a message | `Write` of grpc-go's transport stream, by reflection, because a parameter has an internal type | A buffer that loads itself would block the writer of the whole connection |
| Live batches | A pool of their own, for which nothing waits | A batch has many tenants' records, so it has no single read |

None of the alternatives was built.

**The wait is not zero.** A node learns that a client does not read only by sending to it. So each stalled page that is ahead in the queue costs its read and 50 ms, once.

## Measurements

Three processes on a machine with a load above 100, one run each of 715f2baf. Twelve tenants had two stalled tails each, and then one of them had 80 more.

| Limit, and the appends | Another tenant's read | A read of the tenant with 82 stalled tails | Stalled tails that later got their record |
|---|---|---|---|
| 1 GiB, 15 MB, before | The run had not ended after 200 s | | |
| 1 GiB, 15 MB | 0.7 s, and 0.3 s alone | 7.0 s | 24 of 24 |
| 1 GiB, 1 MB | 18 ms | 0.13 s | 24 of 24 |
| 256 MiB, 1 MB | 33 ms | 3.8 s | 24 of 24 |

At 256 MiB, 36 clients paused for up to 0.7 s in each `Read`, `Tail`, HTTP read and `ReadStream`, at all three nodes and through a kill of the leader. The nodes repeated 2,300 reads, and all 3,600 responses equalled the log.

**Cost.** Eight healthy clients read appends of 8 MB, which kept the pool full, on that busy machine. The leader's processor time in ns for each byte, in alternating runs:

| Build | `Read` | `Tail` | HTTP |
|---|---|---|---|
| Before | 2.1, 2.2, 2.1, 2.2, 2.0 | 2.4, 2.3, 2.3, 2.3, 2.3 | 1.7, 1.8, 1.9, 1.7, 1.7 |
| Dropped after 50 ms, even while its client reads (715f2baf) | 3.3, 3.7 | 4.8, 5.2 | 2.1, 2.3 |
| **After a pause of 50 ms** | 2.7, 3.3, 2.9 | 3.3, 3.6, 3.7 | 2.0, 2.1, 2.2 |

The second row halved the throughput. In the last, it was 0.66 to 1.12 times that of the first. Without contention, two clients with appends of 32 KB cost 5 to 28% more.
That is the copy, the checksum, and a hand-off for each piece. An idle machine was not tried.

## A deadlock that this load found

After the kill, one tenant's large reads waited for 30 s on all nodes, before this change too. A node had reserved the memory of a forwarded page, became the leader, and forwarded the read to itself,
where it waited for that reservation. By the code, two nodes that forward to each other can do the same. A forwarded read now gives up a reservation that others have waited for, after 1 s, and starts again.
No call of the next run took 5 s.

## Two wrong answers after an aborted call

The node kept the connection if the call's context had ended, on the assumption that the client had left. But the node also ends that context itself, 10 s after a revocation.

| Call | What the client received | Fix |
|---|---|---|
| A `Tail` with two workers | The second worker's page followed half of the first one's. A record arrived without an error, with 98,289 bytes of one tenant and 1,000 of another | A stream sends nothing after a partly sent page |
| An HTTP read of a dropped page | Status 200, truncated JSON, and the last chunk, so only a JSON parser saw an error | Any incomplete body closes its connection |
