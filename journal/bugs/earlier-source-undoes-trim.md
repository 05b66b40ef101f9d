# A recovery took an untrimmed source of a move

**Found by** a model that tested recoveries after a move.

**Symptom.** 50 trimmed records were served again, although three running nodes had the trim.

**Cause.** Of sources with the same end, the recovery took the first that was listed, with its start offset.

**Fix.** The log gets the latest trim of all listed sources. It has no cost.

**Test.** `TestRecoveryKeepsATrimThatOnlyOneSourceHas`.
