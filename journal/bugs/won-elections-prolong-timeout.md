# Won elections prolonged the election timeout

**Found by** a model that tested replication, by reading.

**Symptom.** A node that won several elections in a row, as a leader that keeps losing its quorum does, waited 7 to 14 s after one lost vote.

**Cause.** Only a message from another leader reset the count of failed elections. **Fix.** Winning resets it too.

**Test.** `TestWonElectionsDoNotProlongTheElectionTimeout`. **Cost.** None.
