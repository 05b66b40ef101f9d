# Forwarded reads took a node to five times its memory limit

**Found by** a model that tested the guards.

**Symptom.** Eight reads of one 131 KB append with 65,536 records took a follower to 1.4 GiB at a limit of 256 MiB.

**Cause.** The follower received and decoded the whole page, with a key and a map for each record, before it reserved anything.

**Fix.** The forwarder states its reservation in `reserved_bytes`. The leader answers with a page that fits, or with `required_bytes`, and sends an append's key and headers once.

**Tests.** `TestForwardedPageIsFetchedOnlyIntoAReservation`. `TestUnreadPageHoldsTheKeyAndHeadersOfAnAppendOnce` now waits for its limit, because the reservation is larger during the fetch.

**Cost.** A page above 256 KiB is read twice unless its tenant has just read a large one and has room. The `read-forwarded` neighbor got 1 call/s instead of 3, in one run of 3 s each on a shared machine. A leader of an earlier release ignores the field, so the bound holds once the leaders are upgraded.
