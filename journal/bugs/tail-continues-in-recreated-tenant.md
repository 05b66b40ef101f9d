# An idle tail continued in a recreated tenant

**Found by** a model that tested the clients. No release had the bug. A paused `tail --offset 3` printed the new log's records from offset 3 against nodes of cd4b575, and one from offset 0 did after a leader's restart.

**Cause.** A tail by name [fixed its tenant ID](recreated-tenant-not-found.md) only with its first records, or with a failure that named the ID. A stream gives no response for an idle tenant.

**Fix.** Beside each stream, the SDK confirms the IDs that are not fixed with a key lookup at the leader, which every release answers.

| Rejected | Why |
|---|---|
| Fix the ID at the start | A stale route would again give `TENANT_NOT_FOUND` for a tenant that exists |
| One lookup at a time, without a retry, built first | A model that reviewed it showed that 600 tenants at a round trip of 100 ms were confirmed only after a minute |
| An empty first response | Released nodes send none, and released programs expect none |
| A read before the stream | It delays the start, and sends the first append twice |

**Test.** `TestIdleTailDoesNotContinueInARecreatedTenant`.

**Cost.** One `LookupKey` for each idle tenant that is given without its ID, 64 at a time for each stream. A recreation before that lookup counts as preceding the call:
for 10,000 tenants at one leader, that is the first 157 round trips.
