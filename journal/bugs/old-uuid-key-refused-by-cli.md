# The CLI could not store an old UUIDv7 key

Found by a model that reviewed the clients' fixes. In a tenant that had forgotten keys, the first `fairlog append --key` with the UUIDv7 of an old entity got `KEY_EXPIRED`, about a `first_sent_time` that the user had not set.

**Cause.** A UUIDv7 now [supplies that time](expired-uuid-key-stored-twice.md). The SDK and the API can override it, but the CLI had no flag.

**Fix.** `append --first-sent-time`, as in `resolve`. The error names the key's time and the flag.

**Test.** `TestFirstSentTimeFlagOverridesTheTimeInAUUIDKey`.

**Cost.** None.
