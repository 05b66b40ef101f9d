# A Read from a Tail handler of the same tenant blocked

**Found by** a model that tested the clients.

**Symptom.** With appends of 16 MiB, the read waited for 22 s behind the tail's own next page.

[read-in-tail-handler.md](read-in-tail-handler.md) has the cause, the fix, the test and what remains.
