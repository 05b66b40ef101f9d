# Urgent pages timed out in their queue, and were sent repeatedly

Found by a model, on real processes with a limited link. **Fixed.** No release had it.

**Symptom.** A node was down while another needed snapshots of 128 groups, with 250 MB, over a link of 50 Mbit/s. Each is one run:

| Build | Groups that commit again | Bytes on the link |
|---|---|---|
| Before [urgent pages](snapshot-waits-for-round-trips.md) | All after 48 s | 292 MB |
| With them | 92 after 100 s | 622 MB |
| Now | All after 43 s | 265 MB |

**Cause.** The link window had sent small parts of all pages in turn, and each part restarts the 10 s of its fetch. Urgent pages are sent whole, one after another.
A fetch whose page waited for 10 s was repeated, while the first page stayed in the queue and delayed the second. That takes a link of under 0.1 MiB/s for each running copy, and a node runs up to 64 for each shard.

**Fix.** The timeout no longer counts the time in either queue.

1. A page that waits for the connection's backlog gets an empty part each second. 2c5a5ba7 accepts those.
2. The send queue has up to 16 MiB, which takes over 10 s below 13 Mbit/s. So a fetch does not expire while the last part from its callee, in any shard, is under 5 s old and belongs to a fetch from before its deadline.

**Cost.** A lost fetch expires later, while those earlier pages still arrive and for up to 5 s afterwards. A silent or restarted callee still ends it at once.

**Tests.** `TestFetchDoesNotTimeOutBehindUrgentPages` fails without either part. `TestUnansweredFetchTimesOutBesideOtherPages` covers the cost.

**What remains.** Below 2 Mbit/s, one urgent part of 1 MiB takes over 5 s.
