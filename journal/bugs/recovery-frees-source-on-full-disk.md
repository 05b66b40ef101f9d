# A recovery filled the disk with its copy of a retained source, and then freed that source

**Found by** a model that tested recovery on real processes.

**Symptom.** The survivor retained the source of a move, 420 MB, and had 224 MiB free. After `node recover` the tenant had 265 or 300 of its 420 records. The report was correct.

**Cause.** The copy took the disk to the level `SpaceFull`, which ended it. At that level the node freed every retained log, even during a recovery, so the retry found no source.

**Fix.** A node keeps the retained logs of the groups that it rebuilds at every space level. After a failed copy it trims the source to the copy's end, and the retry uses that space.
No checkpoint has the trim without the copied records. Waiting alone would be safe too, but the group serves no trim until its recovery ends, so the operator would have to enlarge the disk.

**Cost.** If the copied part is too small to end the level `SpaceFull`, the group reports `recovery_waiting` until the operator adds space.

**Test.** `TestRecoveryKeepsASourceThatExceedsTheFreeSpace`, also with a power loss after the first trim.
