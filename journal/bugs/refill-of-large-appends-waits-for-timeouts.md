# A refill of 16 MiB appends stalled for 10 s at a time

Found by a model that tested large clusters and appends. **Fixed.**

**Symptom.** With `--memory-limit 256MiB`, a refill of an idle cluster took 12 to 33 s instead of 3, and no data file grew for up to 10 s.

**Cause.** The send queue of such a node has 16 MiB, and drops frames while it is full. Pages already waited while it was half full, which protected their own parts, and still 2 of 5 refills stalled.
One part could have 16 MiB, so it filled the queue alone. The frames that are no pages do not wait, and the caller of a dropped one waited for `fetchTimeout`. That was read in the code; no drop was traced.

**Fix.** A part has at most 1 MiB, so the parts of all shards leave room in the queue. Nine refills then took 2.9 to 3.7 s. No format changes.

**Test.** `TestLargePageLeavesRoomInTheSendQueue`.
