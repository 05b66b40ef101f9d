# Beside imports, the first node of a rolling restart never became ready

Found by a model that tested real processes on modelled disks. **Fixed.**

**Symptom.** Three nodes have disks of 100 MB/s, payments of 44 MB/s and 30 importers. One restarts after SIGTERM. 120 s later it lags by 4 GB, while the imports store 30 MB/s.

**Cause.** Floods and imports gave way to a catch-up only down to a window of one item at each shard of each leader. That is a rate of the path's round trip, whatever the disk has left.
Each imported byte displaces a read at the source, and must be read back too. The limit was also lifted while the follower was flagged slow, which its own catch-up causes.

**Fix.** A source measures the outcome instead (`DetectStalledCatchUp`). For each peer, over all shards, it averages what it sends to the catch-up, what the lagging groups append, and how often the catch-up waits for its disk.
If that is over half of the time, and the catch-up gains less than twice what floods and imports write, its status says so, and every leader that writes to its disk pauses them. No slow flag takes part.
A follower with a slow disk or link does not keep its source's disk busy, so it pauses nothing. The catch-up takes 22 s, in one run.

| Not built | Why |
|---|---|
| Pause floods and imports during any catch-up that waits for the disk | A refill can take hours, and gains well beside them |
| Lower the disk's grant | It also limits the first second of a payer's backlog, and does not apply to a disk that is flagged slow |

**Cost.** During a pause, imports and tenant moves ([but not their last rounds](pause-of-imports-stops-sealed-move.md)) get what the probes admit, which is 0.8 MB/s in the admission model, and floods get their shares. Payments that alone keep a catch-up from gaining prolong that pause.
A leader of an earlier release ignores the new field of the status.

**Tests.** `TestImportsPauseUntilACatchUpGains` takes 4.5 s. Before, it had not ended after 20 s. See also `TestImportsDoNotPauseForAFollowerThatCannotKeepUp` and `TestFloodsAndImportsPauseForAStalledCatchUpAndResume`.
