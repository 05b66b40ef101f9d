# A move's last round depended on three groups

**Found by** a model that tested the operator's tools.

**Symptom.** If the metadata group or the target group lost its quorum while the source was sealed, the tenant got `TENANT_MOVING` until that quorum returned.

**Cause.** Only `CompleteMove` in the metadata group routed requests to the target.

**Fix.** From format version 3, the command that precedes the last round sets `redirected`. Requests then go to the target, which serves and archives once it has applied its activation.
Only a sealed source is activated, so the two groups never both accept appends. `CompleteMove` only frees the source. While `redirected` is set, the target can have acknowledged appends:

| Operation | Rule |
|---|---|
| Deletion, trim | Refused with `TENANT_MOVING`, because only the source's group would confirm a deletion or a hold. A node repeats the deletion for half of its timeout |
| Recovery of the source | It waits for the target's leader. That completes an active target. Otherwise it commits the new metadata in its group, so that no leader activates the target, and ends the redirection |
| Recovery of the target | The survivor completes the move if its log is active or [the archive is longer than the source](target-recovery-ignores-archive.md), and the tenant gets the group's new epoch. Otherwise the move starts again, and a sealed source gets a new epoch from its own leader |
| Recovery of the metadata group | The target serves only after the verification, for which a sealed source [waits until the target has completed the move or is known to be inactive](metadata-recovery-discards-served-target.md). A lost redirection is a lost `CompleteMove` |

| Rejected option | Why |
|---|---|
| Unseal the source after a timeout | The source cannot know that no `CompleteMove` is in the log of the unavailable group. If one commits later, the appends since the unsealing are lost |
| Let an activated target serve, and the source redirect | Routes come from the metadata, so every node would need a second source of them. It would also run only in outages |
| Let the source unseal until it has released the log, which the target asks for after a metadata read | It only shortens the window: the quorum can be lost between the release and `CompleteMove` |
| Route by `cancelable`, without a new field | A recovery of the metadata group clears it for every move, whose tenants would then be unavailable for their whole copy |

**Cost.** The first two rules. A recovery that meets a last round reports `recovery_waiting` for at least a second.

**Tests.** `TestTenantWritesWithoutAMetadataQuorumInItsLastRound` and the others in `redirected_move_test.go` and `move/redirection_test.go`. A redirection lasts milliseconds in random runs, so they were also run on a build
that delays `CompleteMove` by up to 7 s: 1,000 seeds of the simulator and 1,500 of `TestRecoveryUnderLoad`.

**Open, and inherent.** If the target group loses its quorum in the last round, the tenant waits for it. At some commit the target may start to serve. A source that cannot reach the target
does not know whether that commit has happened, so it cannot serve either. Its leader reports `move_stalled` after 3 s. Before the seal, [the tenant returns to its source](redirection-stops-unsealed-source.md). `TestTenantWritesWithoutAQuorumOfItsTargetInItsLastRound` is expected to fail.
