# A redirection stopped a tenant without `move_stalled`

**Found by** a model that tested the [redirection](metadata-outage-strands-sealed-tenant.md) of a move's last round.

**Symptom.** The target's nodes died while the metadata group committed the redirection. The source was never sealed, but refused the tenant until they returned, and the status did not report the move.

**Cause.** The timer of `move_stalled` started at the seal.

**Fix.** It starts at the redirection too.

**The outage.** The tenant waited for its target from the proposal of the redirection, one metadata commit before the seal. In 20 simulated moves, the seal followed the committed redirection after 2 ms on average,
and the activation after 10 ms more, which no fix removes.

From format version 5, the leader of a source that is still unsealed after 1 s returns the tenant to it:

1. A metadata command forbids the seal, and records its own version.
2. After another second, the leader commits that version in its group. No later leader acts on older metadata, so a log that is unsealed then stays so.
3. A second command ends the redirection, if it names the recorded version.

The target's next commit of the move permits the seal again, and redirects the tenant. The move stays uncancelable, because a delayed request could otherwise seal the source of a canceled move.

| Tried or rejected | Why |
|---|---|
| One command, while the leader refuses the seal in memory (on paper) | Its successor could seal before that command commits. The target would then acknowledge appends that a recovery drops |
| A command of the source's group that refuses the seal (on paper) | It needs a field in every log. The required metadata version already has that effect |
| Answering a forbidden seal with the unsealed log (the first build) | By reading, on slow disks the target then runs a whole round, during which the source reverses the redirection again. A refusal is repeated after 200 ms |

**Cost.** None in a move that seals within 1 s. The tenant is down for about 2 s, or for as long as the metadata group has no quorum either.

**A loss that the fix caused.** A source that had lost its seal through a false `confirm-disk` reversed the redirection while its active target was unreachable. It then stored appends at the target's offsets, which the end of the move dropped.
A model found that by reading, and another reproduced it in the simulator. A confirmation is followed by an election, so a leader now reverses no redirection that it knew at its start.
If the source's leader changes in the 2 s before a reversal, the tenant therefore waits for its target, as it does after the seal.
A source whose nodes have not learned of the redirection serves in any case, which is [the limit of a false confirmation](false-confirmation.md).

**Tests.** `TestUnsealedSourceWritesWithoutAQuorumOfItsTarget`, `TestLateSealOfAReversedRedirectionLeavesOneServingLog`, `TestReversedMoveEndsOnSlowDisks`, `TestStatusReportsARedirectionWithoutASeal`, `TestSourceThatHasLostItsSealByAFalseConfirmationStoresNoAppend`.
