# The first append of a digest in the form of a UUID can get `KEY_EXPIRED` (open)

**Found by** a model that tested the clients: 18 of a million MD5 digests, which release 77f9a9b stores.

**Cause.** [A UUIDv7 supplies its own `first_sent_time`](expired-uuid-key-stored-twice.md), and such a digest is a valid UUIDv7 of a past year. The upgrade step named only real ones.

**Change.** The upgrade step and the known issues name digests. No rule can separate the two, since their bytes are equal.

| Rejected on paper | Why |
|---|---|
| Undo the default | The retry of an expired UUIDv7 would be stored twice in silence. A refusal is visible, and stores nothing |
| Ignore a time before the tenant's creation | It only lowers the rate, by less as the tenant ages, and stores the retry of a client with a slow clock twice |

**Expected to fail.** `TestDigestInTheFormOfAUUIDHasNoCreationTime`.
