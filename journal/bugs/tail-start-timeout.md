# A delivering Tail ended if one tenant had no leader at the start

Found by a model that tested the clients.

**Cause.** The first search for each tenant's leader had the client's 30 s limit, and its failure ended the whole call.

**Fix.** Once any tenant's leader has been found, the others are sought without a limit. A tail that reaches no leader at all still fails, so that a wrong address is reported.

**Test.** `TestStartedTailWaitsForATenantWithoutALeader`.

**Cost.** None.
