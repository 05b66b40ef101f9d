# A read with `since` returned earlier records

**Found by** a model that checked histories. Beside four writers, a read with a `since` one hour ahead returned records within 4 to 38 calls.

**Cause.** The search returns the log's end in a later event. The read then started there, and included what had been applied in between.

**Fix.** If the search finds nothing below the end offset that the log had at its start, the answer is the empty page of that moment.

**Cost.** None.

**Test.** `TestReadSinceReturnsNoAppendThatIsAppliedDuringItsSearch`.
