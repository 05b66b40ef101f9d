# An import's result was wrong at the end of its input

**Found by** a model that reviewed the clients' fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A pipe ended after a recovery had discarded its last records, and the command exited with 0 | Only the next append checked the position | The end of the input checks it too | `TestImportFailsIfItsInputEndsAfterDiscardedRecords` |
| Every record was stored, but the command exited with 1, so a script would store a pipe again | The failure of the last marker was the result | It is ignored, as after an interruption | `TestCompleteImportSucceedsWithoutItsMarker` |

A resumed pipe without a final newline also said that its last line "was not appended", although an earlier run could have stored it. The message now speaks of this run.

**Cost.** An import ends one round trip later.

**What went wrong first.** The check was an append that cannot be stored. A model that tested this fix saw every import count as a refusal, and wait for `limit_rate`. It is now a lookup of the last key. `TestCompleteImportSendsNoAppendThatIsRefused`.
