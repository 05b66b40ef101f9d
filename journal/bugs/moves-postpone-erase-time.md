# Moves of other tenants postponed `erase_time`

**Found by** a model that tested the archive.

**Symptom.** While eight tenants moved back to back, no node confirmed the erasure of a deleted one: not in 90 s and 2,705 moves, and only 69 s after the last.

**Cause.** A node requested the erasure only at a moment when it had no log that the metadata does not name. The source of every finished move is such a log until its leader drops it, and so is the log of a later deletion.

**Fix.** A deletion waits only for the unlisted logs of its own tenant. An unfinished snapshot still delays every deletion, because the tenants of its logs are unknown. The same run now sets `erase_time` after 8 s.

**Wrong guess.** A first simulation of 40 s failed with the fix too. The erasure of the first moves' sources took 7 s, and the documented pause of ten times that followed, so the report came after 95 s.
The pause stays: it bounds the disk time of erasures. Without the fix there was no report in 200 s.

**Cost.** None.

**Test.** `TestMovesOfOtherTenantsDoNotPreventTheReportOfAnErasure`, which also searches every file at the time of the report.
