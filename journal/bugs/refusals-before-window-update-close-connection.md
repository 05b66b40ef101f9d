# 10,000 refusals before a `WINDOW_UPDATE` close a gRPC connection

**Found by** a model that tested the [bound on queued refusals](unread-refusals-exceed-memory.md) with a stock client.

**Symptom.** grpc-go starts 30,000 calls at once on one new connection, with one tenant's token and a round trip of 40 ms. Most exceed that tenant's part of `calls`.
c141ecf answers those with `THROTTLED`. Now the connection closes after 5 s, and its running calls fail with an unknown outcome. With a token for all tenants, the same burst passes.

**Cause.** [Direct responses](../direct-path.md) have taken the send window, so a write of the library waits for a `WINDOW_UPDATE`. That frame follows the burst.
The library stops reading at 10,000 unsent refusals.

**Fixed.** From 8,192 unanswered frames on, or without `unread_bytes` for them, `directgrpc` answers each new call with `THROTTLED` itself. Such a refusal needs no send window and no queue,
so a burst is read up to its `WINDOW_UPDATE`, and only a client that does not read its socket is stopped. Admitted calls do not count, because `calls` bounds them.

That alone passed the model's test and still failed with grpc-go, for three further causes:

1. A stock client sends many headers before their data. About 80 held calls then went to the library under one marker of 32 frames, so it stopped at 138 markers.
2. The timeout of 5 s ran while direct calls were being read, at the pace of the tenant's processor time.
3. It also ran while thousands of direct responses took each `WINDOW_UPDATE` before the library.

The reproduction needs a `calls` above 10,000, so `--memory-limit 8GiB`, and one direct response before the burst. With a window of 64 KiB and pages of 4 KB, 21,098 and 10,764 of 30,000 reads failed before, and none after.
The tests are `TestManyRefusalsBeforeAWindowUpdateKeepTheConnection` and `TestCallsAndSmallWindowUpdatesKeepTheConnection`.

Queueing the library's output against `unread_bytes` was not built. It would also queue downloads, up to the client's window, and still close the connection at that limit.

**Limit.** A model that wrote none of this sent 10,000 appends and 20,000 reads at once, with grpc-go, TLS, a window of 64 KiB and a round trip of 40 ms. In three runs, which took about 30 s where timed, the connection stayed open, and exactly the acknowledged appends were stored.
A node under the race detector closed it in both of its runs, after 60 s in the one that was timed. By reading, that is the send timeout of the first responses, whose `WINDOW_UPDATE` follows the burst.
