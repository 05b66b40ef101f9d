# A restore or a recovery applied a trim without all of its keys

**Found by** the simulator (the recovery), and a model that tested the archive (the restore).

**Symptom.** After a loss during a key export of several objects, about 60 of 100 retries were stored twice. A recovery without a replica reported too late a start of the loss.

**Cause.** The first object of the export already had the log's new start.

**Fix.** Such a segment is no head, and such a part in a pack counts only once a later one has finished the trim. The log then ends before those appends. Segments expire by the committed progress, not by the head's description.

**Tests.** `TestTrimCountsOnlyWithAllOfItsKeys`.

**Cost.** None.
