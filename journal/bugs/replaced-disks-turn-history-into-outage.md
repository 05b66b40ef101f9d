# Lost usage files counted as an outage

**Found by** a model that tested the usage history.

**Symptom.** After two planned disk replacements, a past minute changed from `met` to 19 s of `UNAVAILABLE`.

**Cause.** An outage is the absence of a leader's coverage, and both files with one leader's coverage were gone.

**Fix.** Each replica records the periods in which it follows a node that it hears, and each node the periods that it has stored. A time in which a node was seen to lead, but which is over 20 s after any period of its own, is lost: its gaps are `incomplete`, and no outage.
A row's own node is a replica of its group, so the evidence survives with the row.

Terms do not suffice: a term without records can also be that of a leader that has crashed within its first period, and an outage can follow a transfer.

**Cost.** Every node with a replica now stores a file in each minute. Lost times were first kept by node, which [hid other groups' outages](crash-in-first-period-hides-outage.md). Minutes before format version 5 have no such evidence.

**Tests.** `TestLostFilesOfALeaderAreNoOutage`, `TestCrashOfAnObservedLeaderIsAnOutage`.
