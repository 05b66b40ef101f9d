# An import continued across a recovery with a gap

Found by a model that tested the clients. `node recover` discarded lines 100 to 199 of a running import, which then stored lines 200 to 299 and exited with 0. Repeating it stored those twice. Every `Writer` behaved the same way.

**Cause.** An append named its predecessor only until that was acknowledged.

**Fix.** A result has its `log_epoch`, and an append can name the position after an earlier one. The leader refuses it with `POSITION_DISCARDED` if records before that position were discarded, even if it is a duplicate. A `Writer` and the importer always send the position after their acknowledged appends.

**Rejected.** Always sending `after_key` fails falsely once that key has expired. Fixing only the epoch also ends the writers that have lost nothing.

**Tests.** `TestImportDoesNotContinueAfterDiscardedRecords`, `TestAppendAfterADiscardedPositionIsRefused`.

**Cost.** Three optional protocol fields, and a few bytes for each append and result. A leader of an earlier release ignores them.

**Released clients.** A model that tested clients found that the CLIs of both releases still continue across the gap, since only the client knows its predecessor's epoch. CHANGELOG.md now has the upgrade step.
