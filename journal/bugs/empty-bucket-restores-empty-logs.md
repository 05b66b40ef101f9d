# A restore from a replaced, empty bucket returned empty logs

**Found by** a model that tested [the procedure for a lost bucket](lost-bucket-without-copy-ends-archive.md) with idle tenants, on real processes.

**Symptom.** The operator created the marker and the location's object in an empty bucket at the same URL. A restore then returned two of three tenants with no record and no error.
Their leaders reported a lag of 0 and no gap, and uploaded nothing of what their disks still had.

**Cause.** The metadata leader replaces a lost catalog within a minute. The leader of an idle group accesses the bucket only in its hourly audits, so the bucket had neither its segments nor its list in `ends/`.
That equals the archive of a tenant without appends. A new URL was safe, because it starts a new location. The fix's test had restarted all nodes, which uploads those lists again.

**Fix.** A node's probe decodes the location's object. If no node has written that, it announces a new location. Every leader then verifies its logs, and a restore refuses each tenant until then.
A metadata leader that finds its catalogs gone checks that object too, before it writes another. No state is stored, so a restart or an election changes nothing.

| Rejected | Why |
|---|---|
| Each leader checks its list in `ends/` every minute | A restore in that minute would still be wrong |
| One more read before every catalog, or before each cluster's first | Correct, but it shifted the timing of every simulator script. That showed [a race of rollbacks](rollback-beneath-catalog-keeps-erased-tenant.md), and [two scripts that depend on their seed](tests-weaker-than-guarantees.md) |

**Cost.** No additional request while the bucket has a catalog. A damaged location object causes one verification of the whole archive.

**Test.** `TestEmptyBucketAtTheSameURLRestoresNoEmptyLog`.
