# The retry of an expired UUIDv7 key was stored twice, and a digest was taken for one

The first was a documented limit. A model that tested the clients found the second: `ResolveKey` answered `EXPIRED` for a new key of 32 hexadecimal digits, and did not fence it.

**Cause.** Only key queries took a missing `first_sent_time` from the key, and a restarted program's SDK sent the current time. The parser accepted any UUID form, variant and year.

**Fix.** The time in a canonical UUIDv7, with the standard variant and a year from 2020 to 2200, is the default for appends too, in the node and in the SDK. An explicit time overrides it.

**Limit.** Other keys have no time, and bounded storage cannot remember them: their retry after the key has expired needs the original `first_sent_time`. About one in 80,000 digests in the form of a UUID reads as a past UUIDv7.

**Tests.** `TestOnlyAVersion7UUIDSuppliesAFirstSentTime`, `TestFirstSentTimeOfAnAppendDefaultsToTheTimeOfItsUUID`, `TestFirstSentTimeDefaultsToTheTimeOfAUUIDKey`.

**Cost.** The first send of a UUIDv7 that is older than the tenant's oldest keys needs an explicit `first_sent_time`.

**Expected to fail.** `TestExpiredKeyWithoutAFirstSentTimeIsNotStoredAgain`.
