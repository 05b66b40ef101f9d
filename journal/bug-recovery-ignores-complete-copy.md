# A recovery waits for the operator although the copy of the bucket is complete (open)

**Found by** a model that reviewed [that wait](bug-recovery-reads-unverified-copy.md). The status names an object to create, and the recovery then keeps every record.

**Cause.** A survivor that has missed the change announces a location of its own, for which no copy can bring the evidence. After a change with all nodes stopped, no node has stored the evidence, and a tenant without a segment never counts as verified.

**Not attempted.** The evidence of another location would do only if it shows that the copy came from the survivor's earlier bucket, which the object does not record.

**Expected to fail.** `TestRecoveryAfterASimultaneousChangeOfTheURLAcceptsTheCompleteCopy`.
