# A retried Cluster() query returned each row twice

Found by a model that tested the clients, with a proxy that closed the connection between a response and its trailers.

**Cause.** Every attempt decoded into the same message, and the codec merges.

**Fix.** The message is reset before each attempt.

**Test.** `TestRetriedClusterQueryReturnsOnlyItsLastResponse`.

**Cost.** None.
