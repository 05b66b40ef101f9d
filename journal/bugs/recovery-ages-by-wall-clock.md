# A recovery aged archived records by their commit times

**Found by** a model that tested recoveries with clock faults on real processes.

**Symptom.** Node 1 stopped before a tenant's first append. The others stored 20 records, their wall clocks stepped 30 days ahead, and they stored one more.
After `node recover` on node 1, a `retention_age` of 7 days deleted the 20 records, which were a minute old.

**Cause.** The salvage added one span for all archived records, so their ages were the differences of their commit times.
A group without an elapsed clock took the commit times to be right.

**Fix.** A log that the archive extends gets the archive's ages, as in a restore. A recovery starts the elapsed clock of a group that has none.

**Cost.** For such a log, the time since the last upload does not count toward ages.

**Test.** `TestRecoveryDoesNotAgeArchivedRecordsByAClockStep`.
