# A move reset the archive lag

**Found by** a model that tested the archive.

**Symptom.** During an outage, the lag fell from 22 s to 2 s.

**Cause.** A log that was new to a group, or being imported, counted as uploaded up to the last scan. A sealed log did not count at all, and a new metadata leader counted the catalog's lag from its election.

**Fix.** Only a scan that finds a complete log uploaded advances `coveredAt`; otherwise the age comes from the log's timeline. Sealed logs count, and each replica reports for a group without a leader. Every node tracks the catalog's version.

**Tests.** `TestMoveKeepsTheArchiveLag`, `TestMetadataLeaderChangeKeepsTheLagOfTheCatalog`, `TestGroupWithoutALeaderKeepsItsArchiveLag`.

**Cost.** After a move, as after a leader change, the lag can be too high until the next upload. Each node lists the catalogs once in each interval while they are outdated.

## A restart reset it too

A model that listed the known limits found that a restarted metadata leader counted the catalog's lag from its start. Its fixer found that the lag of records
omitted the time during which all replicas were stopped, as the elapsed clock does: 4 s in place of 24 s.

**Fix.** From format version 3, the metadata leader adds to each command a time before which the catalog has every change, and the metadata keeps it.
Until a leader has seen a log fully uploaded, it also measures that log's lag by the cluster's time.

**Test.** `TestRestartOfAllNodesKeepsTheArchiveLag`.

**Cost.** 11 bytes for each metadata command. A node that starts while the bucket is down cannot know that the catalog is current, and reports the age of the last change.

**Rejected.** A command after each upload of the catalog: it would outdate that catalog. A local file: a new disk lacks it.
