# A resumed import was stored again after its first key had expired

Found by a model that tested the clients. An import was interrupted after 600 lines, the first 200 were trimmed, and a resumption 25 hours later appended all lines again.

**Cause.** An import whose first key has expired is recognized by its marker, a fence that must be newer than its appends. The marker was written only at a successful end and every 10 minutes.

**Fix.**
- The marker is renewed in the background after each append, at most every 100 ms, and once more after a failure or a signal.
- A killed process can still leave appends after its last marker. When that marker has expired they are at the start of the log, so a run that finds no marker also looks for a stored key of its ID in the log's first page.
- Keys could also expire during a resumption. It now verifies with appends that cannot be stored, and checks its last verified key again before it starts a new run.

**Rejected.** One marker after the first append expires together with the first key. Refusing every unknown ID in a tenant that has forgotten keys would refuse all daily imports.

**Limit.** The page check needs a token that can read, and covers 1 MiB. Without it, the appends of a killed process's last 100 ms are missed if the log is trimmed to exactly there.
After a pause of its input, the last marker is as old as that pause, so any trim into the pause counts.

**Failed attempt at the limit.** Refusing a named import whose token cannot read, in a tenant that has forgotten keys. The killed import was then stored once, but an ID that had never been used was refused too,
so such a token could not start any named import once its tenant had forgotten a key. `TestNewImportIDIsAcceptedWithATokenThatCannotRead` failed.

**Not built.** A marker ahead of its appends is older than they are, and keys expire in order, so it is gone whenever it is needed. Only the last append's own key is certain to remain, and finding
that without a read takes a lookup for each record of an input of any length. A fix needs a new request: an append that renews a fence atomically, or a lookup by key prefix.

**Tests.** `import_progress_test.go` in the importer.

**Cost.** Up to 10 fences a second for each import. In a tenant that has forgotten keys, the first run of a named import reads one page, and fails if that needs an unavailable archive.

**Expected to fail.** `TestKilledImportIsNotStoredAgainWithATokenThatCannotRead`.
