# A move reset the archive lag

**Found by** a model that tested the archive.

**Symptom.** During an outage, the lag fell from 22 s to 2 s.

**Cause.** A log that was new to a group, or being imported, counted as uploaded up to the last scan. A sealed log did not count at all, and a new metadata leader counted the catalog's lag from its election.

**Fix.** Only a scan that finds a complete log uploaded advances `coveredAt`; otherwise the age comes from the log's timeline. Sealed logs count, and each replica reports for a group without a leader. Every node tracks the catalog's version.

**Tests.** `TestMoveKeepsTheArchiveLag`, `TestMetadataLeaderChangeKeepsTheLagOfTheCatalog`, `TestGroupWithoutALeaderKeepsItsArchiveLag`.

**Cost.** After a move, as after a leader change, the lag can be too high until the next upload. Each node lists the catalogs once in each interval while they are outdated.

**Left.** A metadata leader that has restarted during an outage counts the catalog's lag from its start. The lag of the records is not affected.

**Expected to fail.** `TestRestartOfAllNodesKeepsTheLagOfTheCatalog`.
