# An archived key horizon had the date of an earlier one

**Found by** a model that tested the archive, from reading. A simulator test confirmed it.

**Symptom.** Keys expired while an export waited for the bucket. Its part had the new horizon with the old date, so by the code a restored tenant would store the retry of a forgotten key again instead of answering `KEY_EXPIRED`.

**Cause.** The part took the horizon at its end, and the date at its start.

**Fix.** It takes both, and the ages, at its end.

**Test.** `TestPartHasTheDateOfItsKeyHorizon`.
