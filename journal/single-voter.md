# A recovered group serves only reads until it has a second voter

**Problem.** After `node recover`, a group acknowledged appends on one disk, and only the status said so. One more lost disk then lost acknowledged appends.

**Which groups.** "One voter and several desired replicas" also matches a one-node cluster that is growing, which must keep writing.
So a recovery marks the replica that it creates, if the group should have several. No configuration change leads back to one voter, so the mark is never cleared.
A group that c141ecf has rebuilt has no mark, and an upgrade does not stop its writes.

| Where the permission is stored | Result |
|---|---|
| In the metadata | It needs format version 4. During an upgrade the flag would have to be refused, with no way out but a refill |
| In the survivor's checkpoint | Chosen. Only the sole voter reads it, and it works at every version. It is a limit of replica IDs, so a later recovery is restricted again. A crash before that checkpoint leaves the safe default |

| Reason of the refusal | Result |
|---|---|
| Always `UNAVAILABLE` | Tried first. The server retried until an HTTP client's own timeout, so the client saw no answer at all |
| Always `FAILED_PRECONDITION` | Writers would fail for good in the seconds of a refill that needs no operator |
| `UNAVAILABLE` only while the node of another replica runs | Chosen |

**What is refused.** Appends, trims, fences and restores, since each is a promise to a client. The key is checked first, so the retry of a stored append gets its result.
The metadata group stays writable: the refill and the repeated revocations need it, and every node stores a copy.

**Moves.** Not starting them would block the verification of a tenant after a recovery of the metadata, which waits for the target's first request.
So a move sends that request, and then waits unless its source is sealed. A sealed tenant would be unavailable even for reads, so that move ends. The source's nodes [retain it](bugs/sealed-move-leaves-log-on-one-disk.md) until a majority of the target has it.

**Tests.** `recovery_single_voter_test.go`. The simulator's earlier recovery tests pass `--allow-single-voter`, because they append while the lost nodes are down.

**Review.** On processes, a restore into a read-only group was refused, and was complete after the refill. `TestSealedTenantMovesIntoARecoveredGroupAndServesOnlyReads` adds the sealed source.
The simulator's model did not check the refusal. It now does: without the refusal, all 8 seeds of `TestRecoveryUnderLoadWithoutSingleVoters` fail. Not tried: the loss of the target's only disk after a sealed move.
