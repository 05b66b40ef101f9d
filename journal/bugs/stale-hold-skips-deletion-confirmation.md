# `tenant update` deleted records without a confirmation after a short partition

Found by a model that tested the clients. A node that was cut off still showed a released hold, so the command skipped its count, and the update then succeeded.

**Cause.** `GetTenant` answers from stale metadata when it cannot update it.

**Fix.** The commands that delete records ask with `require_current`, which such a node refuses.

**Test.** `TestStaleHoldDoesNotSkipTheConfirmation`.

**Cost.** None: the changes need the metadata group anyway.
