# A redirection stopped a tenant without `move_stalled`

**Found by** a model that tested the [redirection](metadata-outage-strands-sealed-tenant.md) of a move's last round.

**Symptom.** The target's nodes died while the metadata group committed the redirection. The source was never sealed, but refused the tenant until they returned, and the status did not report the move.

**Cause.** The timer of `move_stalled` started at the seal.

**Fix.** It starts at the redirection too.

**Not changed.** The tenant waits for its target from the proposal of the redirection, which is one metadata commit before the seal. That widens the window of the known issue by that commit.
To serve until its seal, the source would need a second route beside the metadata's. To end the redirection, it would first have to commit that it refuses the seal. Neither was built.
In 20 simulated moves, the seal followed the committed redirection after 2 ms on average, and the activation after 10 ms more, which no fix removes. A source that wrongly took itself for unsealed,
as after the loss of its seal in a recovery, would discard the target's acknowledged appends. That risk outweighs the gain.

**Tests.** `TestStatusReportsARedirectionWithoutASeal`. `TestUnsealedSourceWritesWithoutAQuorumOfItsTarget` is expected to fail.
