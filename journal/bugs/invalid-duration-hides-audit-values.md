# An invalid duration emptied an audit entry

**Found by** a model that tested the guards.

**Symptom.** A change with `nanos: -1` was applied, and its entry had no values.

**Cause.** The duration was not validated, and the error of its JSON encoding was ignored.

**Fix.** A command without a JSON form is refused. A stored value without one is logged as text.

**Tests.** `TestInvalidDurationIsRefusedAndHidesNoOldValue`.

**Cost.** None.
