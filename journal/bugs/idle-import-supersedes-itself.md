# An idle import reported that another process had resumed it

**Found by** a model that read the importer. A test against the mock node confirmed it.

**Symptom.** A pipe was idle until its last key had expired. If its second batch was then read before the first had a result, the import ended with "another process has resumed this import".

**Cause.** The check after a pause takes a marker beside an expired last key for that of another process. The import renews its marker after that check, and repeated the check for each batch until a result arrived.

**Fix.** The check runs once for each last key. A later takeover fences the pending append or the next one.

**Test.** `TestIdleImportIsNotSupersededByItsOwnMarker`.

**Cost.** None.
