# A new import ID was refused with a token that can only append

**Found by** a model that tested the command line, and by one that reviewed changed tests. In a tenant that had forgotten any key, every new `--import-id` was refused,
also the one that `fairlog append` had printed after an unknown outcome of its first append. Release 77f9a9b accepted both.

**Cause.** The [search for an earlier run](import-resume-expired-key.md) needed the scope `read`, and its second fix refused the import without it.

**Fix.** The node searches. A `Read` with the metadata `fairlog-import-id-bin` needs only the scope `append`. It returns the offset and commit time of its page's first and last record,
and of the last one with a key `import/ID/RUN/INDEX`, with that key. The importer applies the same rule to every token.

**Rejected.**
- A time inside each generated ID repairs only generated IDs, not names or the printed ID of a file.
- A search by any key prefix would let the token list other writers' keys, one byte at a time.

**Tests.** `TestNewImportIDIsAcceptedWithATokenThatCannotRead` is restored. `TestGeneratedImportIDResumesWithATokenThatCannotRead`, `TestImportScanGivesAnAppendTokenOnlyTheKeyOfItsImport`.

**Cost.** The scope `append` reveals offsets, commit times and the boundaries of 1 MiB pages, and causes reads at its tenant's expense, also of the archive. Nothing replicated changes.
A node of an earlier release ignores the metadata and denies the read, so the import is refused there.
