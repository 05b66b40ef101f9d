# `disk_used_bytes` counted punched holes (partly fixed)

**Found by** a model that ran [floods on separate machines](floods-starve-archive-and-sorting.md#on-separate-machines). A node showed 40.6 GB for a directory of 19.8 GB.

**Cause.** The count of holes belonged to a table. A merge or a prune replaces the table and keeps its data files, so the count was lost.

**Fix.** The count belongs to the data file. That run was not repeated.

**Open.** The count is not stored, and a start opens only the newest 256 data files. After a restart, holes count as used until the next punching finds them or their files are removed.

**Tests.** `TestCompactedBytesExcludeHolesAfterTheirTableIsRewritten`. `TestCompactedBytesExcludeHolesAfterARestart` is expected to fail.
