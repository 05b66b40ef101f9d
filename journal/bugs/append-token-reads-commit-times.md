# An append token learned other writers' commit times

**Found by** a model that read the code of 2c5a5ba7, and another that reproduced it.

**Symptom.** An import's search at each offset returned the commit time of every record.

**Cause.** The importer used the times of a page's first and last record to end its search 10 s after the log's start.

**Fix.** The node returns no time, and ends the search itself with `next_offset`. Earlier importers then stop at the same page.

**Cost.** A further small read for each page but the first and the last. The search still reveals which records lie in the log's first 10 s, and [the sizes](import-scan-reveals-record-sizes.md) of appends.

**Test.** `TestImportScanGivesAnAppendTokenOnlyTheKeyOfItsImport` and `TestImportScanEndsAfterTheFirstSecondsOfTheLog`.
