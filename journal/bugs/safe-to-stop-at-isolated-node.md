# safe-to-stop trusted stale metadata

**Found by** a model that tested the operator's tools.

**Symptom.** A node that was cut off called another one safe to stop, because it did not know of that node's new groups.

**Cause.** `inspectNode` ignored a failed metadata update.

**Fix.** The failure is a reason against stopping, and refuses a drain or a removal.

**Tests.** `TestAdministrationNeedsCurrentMetadata`.

**Cost.** None: without a metadata quorum, group 0 was a reason already.
