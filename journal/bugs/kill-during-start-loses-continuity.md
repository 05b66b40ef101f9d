# A kill during a start discarded the continuity mark

**Found by** a model that tested replication.

**Symptom.** With one node down, another was killed just after its start had recorded a boot. Its next start waited for an operator.

**Cause.** The disk records a boot before the mark does, and any boot that the mark had not seen made every verdict unknown.

**Fix.** A boot that left no record in the WAL has promised nothing, and is ignored. That covers every failure between the two steps, which reordering them would not.

**Tests.** `TestRestartThatEndsBeforeItResumesTheMarkKeepsItsContinuity`, and two cases of `TestVerdictAfterARestart`. **Cost.** None.
