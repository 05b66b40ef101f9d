# /readyz revealed the bucket's errors

**Found by** a model that read the code of 2c5a5ba7, and another that reproduced it.

**Symptom.** A 503 gave a caller without a token the bucket, a role and a tenant's ID.

**Cause.** It printed the message of every problem.

**Fix.** It prints their kinds. Only the problems that keep the node from voting keep their message, which names nodes and groups, and on which the runbook relies.

**Cost.** The other messages need `fairlog status`.

**Test.** `TestReadinessHasOnlyTheKindOfAProblemThatCanQuoteTheBucket`.
