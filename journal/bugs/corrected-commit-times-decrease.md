# A reader sees commit times decrease after a correction (no fix)

**Found by** a model that compared the guarantees with [the clock rules](../clocks.md).

**Symptom.** All clocks are ahead across a restart of all nodes, and a reader sees a future commit time. After the correction, the next record has an earlier one.

**Why it stays.** No node can tell that time from the right one while it lasts. Afterwards, a log either keeps giving its records the future time, for years if the error was that large, or steps back.
The first makes reads by time useless, so it steps back, and the earlier records are corrected too. At any one moment, a log's times do not decrease.

**Test.** `TestCommitTimeThatAReaderHasSeenDoesNotDecrease`, expected to fail.
