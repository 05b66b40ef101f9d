# A read with `since` returned earlier records

**Found by** a model that checked histories. Beside four writers, a read with a `since` one hour ahead returned records within 4 to 38 calls.

**Cause.** The search returns the log's end in a later event. The read then started there, and included what had been applied in between.

**Fix.** If the search finds nothing below the end offset that the log had at its start, the answer is the empty page of that moment.

**Wrong guess.** The first fix returned that page also when a trim during the search had raised the result to the end, so it skipped
records that its own start offset still included. New simulator seeds found that (672, 5100474). The search is now repeated after a trim.
The simulator had excused the original bug, by comparing only records that were acknowledged before the read. It now compares all.

**Cost.** None.

**Tests.** `TestReadSinceReturnsNoAppendThatIsAppliedDuringItsSearch`, `TestReadSinceSkipsNoRecordAboveItsStartOffset`.
