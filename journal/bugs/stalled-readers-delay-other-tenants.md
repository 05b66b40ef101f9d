# Stalled readers of several tenants delayed another tenant's reads

**Found by** a model that tested the product, as a lead: 24 stalled readers delayed a read by 22 s. Another reproduced it.

**Symptom.** Beside stalled readers of 24 tenants, each page above 32 KiB waited for up to 26 s, and got `THROTTLED` every 10 s, at any `--memory-limit`. The README stated such a delay only below 1 GiB.

**Cause.** A tenant's first reservation of `response_bytes` only has to fit, so four pages of 16 MiB fill the pool at 1 GiB, and 16 from 4 GiB. Other reads waited for all of their `max_bytes`, until a stalled connection was closed.

**Fix.** A page could always be shorter than `max_bytes`. It is now limited to a third of what is free outside the pool's last quarter, and at least 32 KiB, which need no reservation.
A page that still does not fit is read again at half of its size or less, and waits only once it stops shrinking, or for its own tenant's pages.

**Result.** 24 HTTP readers each asked for 16 MiB and received nothing. Another tenant then read a log of 6 MB. One run each, on one node; through two forwarding nodes, 27 s became 1.5 s.

| Limit | Stalled tenants, and their appends | Seconds for appends of 15 KB, before and after | Of 1 MB |
|---|---|---|---|
| 1 GiB | 1, 16 MB | 0.2, 0.2 | 0.1, 0.2 |
| 256 MiB | 1, 16 MB | 10.3, 0.8 | 0.1, 0.2 |
| 256 MiB | 24, 128 KB | 14.8, 0.4 | 14.8, **9.1** |
| 1 GiB | 24, 31 KB, started 0.1 s apart | 12.9, 0.1 | 12.7, 0.1 |
| 1 GiB | 24, 128 KB | 14.8, 0.4 | 14.8, **14.8** |
| 1 GiB and 8 GiB | 24, 16 MB | 26.0, 0.4 | 26.0, **25.9** |

**Cost.** Pages are shorter while the pool is in use, so a distant reader needs more round trips. Stalled connections stayed open, because fewer reads wait, until [a later fix](stalled-readers-shorten-pages-forever.md). At 256 MiB a page of several appends has at most 4 MiB.
A large append that must wait is read once more. On a busy machine, 48 healthy readers of 24 tenants with 16 MiB got 791, 988 and 658 MB/s before, and 1,868, 1,332 and 1,052 after.
96 readers with 1 MiB got 1,230, 1,401 and 878, and then 1,495, 1,463 and 815.

**Tests.** `TestReadReturnsShortPagesWhileOtherTenantsHoldAllResponseMemory`, `TestUnreadPagesOfSmallAppendsLeaveRoomForALargeAppend`.

**The rest.** A page has whole appends, so large appends still filled the pool. [A page is now dropped and read again](../stalled-readers.md).
