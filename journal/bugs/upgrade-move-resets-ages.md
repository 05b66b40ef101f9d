# A move just after the upgrade reset the ages of a tenant's records

**Found by** a model that tested the operator's tools. With a `retention_age` of 40 s, a record stayed for 76 s.

**Cause.** An idle group starts its elapsed clock up to a minute after format version 2. Until then its logs have no timeline, the source
sent no ages, and the target dated every record at the import.

**Fix.** The source sends the timeline that the start of its clock would give the log (`AssumeCommitTimes`). That also covers a move
whose source is sealed before the version rises, which starting the clock earlier would not.

**Cost.** None.

**Tests.** `TestLogWithoutATimelineIsExportedWithTheAgesOfItsCommitTimes`, `TestGroupWithoutAnElapsedClockExportsAgesAfterTheUpgrade`.
