# A restore rejected a gap of trimmed appends

**Found by** a model that tested the archive.

**Symptom.** The intact archive of a restored cluster failed with `malformed or not consecutive`.

**Cause.** The server refused a gap within a batch. Usually a page of keys had ended the batch before.

**Fix.** A forward gap starts a new batch.

**Tests.** `TestRestoreLogAcceptsGapsBetweenAppends`.

**Cost.** None.
