# One failure among 2,000 bulk appends missed the target

**Found by** a model that tested monitoring.

**Symptom.** `TARGET` was `missed` for an import with 0.05% of failures. The documented limit is 1% of all appends.

**Cause.** Failures of both classes were compared with point appends only.

**Fix.** They are compared with all appends. Late appends are still compared with point appends too, so an import hides none.

**Test.** `TestBulkAppendsCountAgainstFailuresButHideNoLateAppend`.
