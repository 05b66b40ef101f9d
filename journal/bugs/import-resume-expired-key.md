# A resumed import was stored again after its first key had expired

Found by a model that tested the clients. An import was interrupted after 600 lines, the first 200 were trimmed, and a resumption 25 hours later appended all lines again.

**Cause.** An import whose first key has expired is recognized by its marker, a fence that must be newer than its appends. The marker was written only at a successful end and every 10 minutes.

**Fix.**
- The marker is renewed in the background after each append, at most every 100 ms, and once more after a failure or a signal.
- A killed process can still leave appends after its last marker. When that marker has expired they are at the start of the log, so a run that finds no marker also looks for a stored key of its ID in the log's first page.
- Keys could also expire during a resumption. It now verifies with appends that cannot be stored, and checks its last verified key again before it starts a new run.

**Rejected.** One marker after the first append expires together with the first key. Refusing every unknown ID in a tenant that has forgotten keys would refuse all daily imports.

**Second fix.** The page check was skipped for a token that cannot read, and covered 1 MiB, although the last marker could be as old as a pause of the input.
- A token that cannot read was refused a named import whose first key is missing, in a tenant that has forgotten keys. Without a read, an unused ID differs only in a key whose index is unknown.
  That [refused unused IDs too](printed-import-id-is-refused.md) and [missed rewritten files](rewritten-file-is-stored-again.md), so the node now searches the pages for such a token.
- The marker is also renewed before the append that follows a pause or starts a later run, and each second while an append is pending. The check reads the log's first 10 s.

**Third fix.** An append was still missed if it committed over 10 s after the last successful renewal, the process was killed before the next one, and the log was later trimmed to over 10 s and a page before it.
From format version 3, the leader recognizes a key `import/ID/RUN/INDEX`, and fences a second marker in the same entry and with the same commit time. That marker expires exactly with the import's last key.
Its name has a NUL, and no append can store it, so the fence needs no lookup and replaces no user's key. No request or command changes.

**Not built.**
- Sending an attempt only after a recent renewal. A network or a paused node can delay it without limit, and refused fences would stop the import.
- Renewing `import/ID/marker` at the leader. A program that has stored that key would lose it.
- Reading the whole log would take hours for each daily import.

**Open.** Appends from before format version 3 have no second marker.

**Tests.** `import_progress_test.go` in the importer, and `append_marker_test.go` there and in the leader. `TestKilledImportFromBeforeFormatVersion3IsFoundLongAfterItsLastMarker` is expected to fail.
On three nodes, the second marker of a point and of a bulk append survived a kill of all nodes. Its expiry was not run there, because it takes at least an hour.

**Cost.** Up to 10 fences a second for each import, and a lookup and a fence before the first line after a pause of 2 s. In a tenant that has forgotten keys, the first run of a named import or a file reads
the log's first 10 s, and fails if that needs an unavailable archive.
Each append after the first adds a fence of up to about 275 bytes to its entry, which no share or fence rate counts.
