# A resumed restore took new records with old settings

**Found by** a model that tested the archive.

**Symptom.** A hold that was set between two runs was missing, and retention deleted 20 held records.

**Cause.** A repeated `StartRestore` ignored the catalog's entry, and a run read the catalog only once.

**Fix.** An unfinished tenant takes each setting that has changed in the archive; an operator's update of another field stays. A run reads the newest catalog after each history.

**Tests.** `TestResumedRestoreTakesNewSettingsButNoOtherHistory`, `TestRestoreOfARunningSourceReadsTheSettingsAfterTheRecords`.

**Cost.** Format version 3.
