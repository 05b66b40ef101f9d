# `node recover` gave up two serving nodes that the metadata nodes could reach

**Found by** a model that tested the operator's tools. One node of a cell was cut off from the other two. A recovery on it kept 2 of 50 acknowledged appends.

**Cause.** A node reported only the peers that share a group with it, so in a cell the survivor was the only witness.

**Fix.** A report lists every peer that was heard. That alone did not help: the metadata nodes broadcast their statuses, and the other nodes send none while all is well.
A node with a silent peer in one of its groups now sends its status to the metadata nodes once a second. The status advises a repair of the network instead of a recovery for a node that is heard.

The command also exited with "no group to recover" just after the loss, because the survivor still named a leader. It now answers `UNAVAILABLE` until the survivor has noticed.

**Cost.** A recovery is refused for up to 1.25 s after a node's end. The status named `address_unusable` instead of `node_down` for as long. It now asks again after 1.5 s if a node without a report is still heard (`TestStatusReportsAKilledNodeAsDown`).

**Tests.** `TestRecoveryGivesUpNoNodeThatAnotherCellHears`, `TestRecoveryRightAfterTheLossDoesNotReportAQuorum`.
