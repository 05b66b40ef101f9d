# The released CLI ignored an import's append marker

**Found by** a model that reviewed the fix of [killed imports](import-resume-expired-key.md).

**Symptom.** An import was killed after four lines, three were trimmed, and their keys expired. The CLI of 77f9a9b resumed it with exit code 0 and appended all four again.

**Cause.** That CLI probes only `import/ID/marker`, which a killed process leaves older than its last appends. It does not know the second marker, which the leader fences with each append.

**Fix.** The leader also answers that probe with `KEY_FENCED` while the append marker is fenced. A probe has the expected offset 2^64-1, so it can never be stored, and only the reason of its refusal changes.
Other appends of that key are not affected, and no command changes.

**Limit.** Appends from before format version 3 have no append marker, and that CLI does not search the log for them.

**Test.** `TestProbeOfTheClientMarkerFindsTheAppendMarker`. On three nodes that were built with advanced clocks, the released CLI stored the duplicate before the fix. With it, it refused the resumption and accepted an unused ID.

**Cost.** One more key lookup for each probe.

**Removed** with [the support of that CLI](../supported-upgrades.md), as was its test. Replace the CLI before you resume an import.
