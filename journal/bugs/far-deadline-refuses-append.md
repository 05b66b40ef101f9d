# A deadline of decades refused every bulk append

**Found by** a model that tested the guards.

**Symptom.** With a deadline above 32 years, an idle cluster answered `THROTTLED`.

**Cause.** Nine times the remaining time overflowed, and the timeout became 1 µs.

**Fix.** The time is limited to 24 hours first.

**Tests.** `TestDeadlineOfDecadesDoesNotShortenTheTimeout`.

**Cost.** None.
