# A URL that changed during an upgrade was not verified

**Found by** a model that tested the archive on real processes: at lag 0, a restore had 1 of 6 records.

**Cause.** Release 77f9a9b records no location, so the first one counted as unchanged.

**Fix.** The raise to format version 3 gives an existing archive an empty location. The first URL then counts as [a change](url-change-to-copy-splits-chains.md), with [a bounded verification](upgrade-downloads-whole-archive.md).

**Cost.** Every upgrade stores one segment for each archived tenant, and reports `archive_lagging` until then.

**Test.** `TestFirstLocationOfAnArchiveCountsAsChangedOnlyAfterAnUpgrade`.
