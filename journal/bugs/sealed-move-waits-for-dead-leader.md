# A move between cells waited 10 s for each call to a dead node

**Found by** a model that tested the operator's tools.

**Symptom.** The death of the source's leader in the last round made the tenant unavailable for 10 or 20 s.

**Cause.** A call ended early only if its callee shared a group, and so sent statuses. The next call could choose the dead node again.

**Fix.** A repeatable call asks any other silent callee for its status every 200 ms, and ends after 1 s without one. That node is then avoided for 3 s, or until it is heard.
`CompleteMove` is repeated after 1 s, since the dead node may have led the metadata group too.

**Test.** `TestMoveEndsSoonAfterTheDeathOfItsSourceLeader`.

**Cost.** Five statuses a second while such a call waits.
