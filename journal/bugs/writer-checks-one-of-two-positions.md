# A writer checked only one of two positions

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** After a recovery had discarded a writer's acknowledged append, its next one was stored if the caller gave it a higher position of the new epoch. A caller's discarded position was likewise ignored below the writer's own. All three SDKs did so.

**Cause.** A request has one position. Without `expected_versions`, a writer sent the one with the higher offset.

**Fix.** A writer always sends the earlier epoch with the higher offset, which fails whenever either position would. The refusal states where that epoch ends. If the earlier position lies within it, the writer notes that it has survived, and sends the append again with the later epoch. That is exact for the epochs of one log's history. [writer-read-position.md](../writer-read-position.md) has the alternatives.

**Test.** `TestWriterChecksTheCallersPositionAndItsOwn`, `test_writer_checks_the_callers_position_and_its_own`, and "a writer checks the caller's position and its own". Each covers both orders, with and without a loss.

**Cost.** One more round trip for a writer whose two positions have a recovery between them. A Go call has 24 more bytes.

## A later epoch of another log

That fix never sent the caller's epoch while the writer's earlier one passed, so a position from a separate, later restore of the same archive was accepted.

If the caller's epoch is the later one, a writer now first sends two positions that are always refused. An unknown epoch yields the current one: a caller's epoch above that is not in the log. Its own epoch with the largest offset yields that epoch's end, which moves its own position to the current epoch. The append then has the caller's epoch.
The tests are the two rows "another log's" of `TestSDKScenarios`. It costs at most two more round trips, once for a writer and a recovery.
