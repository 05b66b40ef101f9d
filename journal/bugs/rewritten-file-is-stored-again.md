# A killed import of a rewritten file was stored again

**Found by** a model that tested the command line. A `--file` import was killed, its first keys expired, and the file was written again with the same content.
With a token that could only append, line 0 was stored again after line 196,607.

**Cause.** For that token, the file's modification time replaced the [search for an earlier run](import-resume-expired-key.md). But the ID does not depend on that time, so a run can precede it.

**Fix.** No time replaces the search, which [the node performs for such a token](printed-import-id-is-refused.md).

**Rejected.** A lookup of each batch's key finds only the first run.

**Test.** `TestKilledImportOfARewrittenFileIsNotStoredAgainWithATokenThatCannotRead`.

**Cost.** At a node of an earlier release, a new file needs the scope `read` or `--new-import`, once the tenant has forgotten keys.
