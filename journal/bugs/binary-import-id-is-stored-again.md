# A killed import whose ID is not UTF-8 was stored again

**Found by** a model that tested the [node's search for an import](printed-import-id-is-refused.md), of which this was a regression. An import with a Latin-1 `--import-id` was killed,
and run again after its first key and its marker had expired. Its retained line was stored twice in 3 of 3 tenants.

**Cause.** The search compared only `idempotency_key`. A key that is not UTF-8 is in `binary_idempotency_key`.

**Fix.** It compares and returns both fields. All three imports are now refused. The fix has no cost in availability.

**Test.** `TestImportScanFindsAKeyThatIsNotUTF8`.
