# A token rotation failed the bulk appends in progress

Found by a model that tested the clients: 12 to 16 of 16 uploads failed with `UNAUTHENTICATED` when the old token was revoked.

**Cause.** Only the append stream and `Tail` checked whether `GetToken` had a new token.

**Fix.** Uploads, unary calls and route lookups continue their attempt with the new token.

**Test.** `TestCallsContinueWithARotatedToken`.

**Cost.** An upload starts again at its first byte.
