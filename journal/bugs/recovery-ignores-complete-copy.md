# A recovery waited for the operator although the copy of the bucket was verified

**Found by** a model that reviewed [that wait](recovery-reads-unverified-copy.md). The status names an object to create, and the recovery then keeps every record.

**Cause.** A survivor that has missed the change announces a location of its own, for which no copy can bring the evidence. After a change with all nodes stopped, no node has stored the evidence, and a tenant without a segment never counts as verified.

**Fix.** After a change, each leader lists its tenants without any upload in `completions/NONCE-GROUP`.
A node that announces a URL reuses a location of its bucket that another node derived from the same predecessor and URL, unless the bucket records a later change. The chains that were verified there then count.
That reuse [lost records](repeated-url-change-reuses-evidence.md) and was undone, so a survivor that has missed the change waits again.

**Cost.** One object for each group and change, and one request in each leader term of a group with such tenants.

**Test.** `TestRecoveryAfterASimultaneousChangeOfTheURLAcceptsTheCompleteCopy`.

**Inherent** if the group is lost before its tenants are verified or listed. A complete copy then equals an unfinished copy of a bucket with one more segment, which only the lost members knew of.
