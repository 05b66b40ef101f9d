# A new hexadecimal key was resolved as expired

**Found by** two models independently, which tested the clients and the core.

**Symptom.** `ResolveKey` took about one in 2,500 MD5 digests for an old UUIDv7. It answered `EXPIRED`, and wrote no fence.

[expired-uuid-key-stored-twice.md](expired-uuid-key-stored-twice.md) has the cause, the fix and the tests.
