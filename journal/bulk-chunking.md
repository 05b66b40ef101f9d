# Bulk chunking

## Problem

One 8 MiB entry takes 40 ms at 200 MB/s, and every later payment in its group waits for it. Yet a batch must be whole or absent, and 300 waiting imports must not sit in server memory.

## Design

The client sends a header and waits for a grant. Chunks are staged by entries of their own; the last one publishes the append and assigns offsets. A node grants four uploads at a time, 1 MiB ahead each,
so waiting imports stay in their clients. An upload that has not advanced for 100 ms does not count toward the four, so a slow client cannot hold a slot.

Uploads are started by a fair queue of their own, with the whole size as the cost. Ordering them by the chunk queue's tags was rejected on paper: with four active uploads that virtual time runs
far ahead of all waiting tenants, they tie, and the weights are lost.

## Chunk size

Commit 07bb606; figures from 9492abe, as in [credits.md](credits.md). Payments' p99 in ms, and imports' MB/s:

| Chunk | 0.2 ms, 125 MB/s | 4 ms, 1,000 MB/s, 3 ms between zones |
|---|---|---|
| **64 KiB** | 10.7 at 92; 10.2 at 95 | 18.9 at 412; 18.0 at 452 |
| 256 KiB (joined at the leader) | 11.3 at 91 | 19.1 at 382 |

The window matters, not the chunk. A larger chunk gains nothing and raises the floor, which is one chunk per leader. Smaller ones were not tried.

## Wrong guess

A snapshot was first taken only at an index without staged chunks: the leader held new uploads and aborted the running ones after 2 s. That kept chunks out of the snapshot protocol, but it needs commits, which a
group may be unable to make until that very snapshot is installed. The simulator found such a stall ([simulator.md](simulator.md)), and snapshots now carry staged chunks.
