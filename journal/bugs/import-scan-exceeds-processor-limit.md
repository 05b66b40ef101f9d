# A long import ID exceeded the tenant's processor limit

**Found by** a model that tested the [node's search for an import](printed-import-id-is-refused.md). A token with the scope `append` searched 65,536 empty records
with an ID of 11,000 bytes, on 16 connections. The node used 3.4 of 4 cores, where the tenant's limit is 1, and a neighbor's p99 was 57 ms.

**Cause.** `IsImportKey` copied the ID for each record: 720 MB for one request, charged to nobody.

**Fix.** It compares without a copy. The search also compares one key for each append instead of each record, so that a long key cannot multiply the work either.
In one run, the same load took 0.43 cores, and the neighbor's p99 was 10 ms. The fix has no cost.

**Tests.** `TestIsImportKeyDoesNotCopyTheImportID`, `TestImportScanComparesOneKeyForEachAppend`.
