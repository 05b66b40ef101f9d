# A superseded import continues once the takeover's keys have expired

**Found by** a model that tested the import markers.

**Symptom.** A pipe stored three lines and was idle. Another process resumed and completed the import. After that one's keys and markers had expired, the pipe stored its
other three lines again, and exited with 0. That takes 2 hours with a `max_key_age` of 1 hour, and otherwise 25 hours and a trim. It was shown on three nodes, whose keys were aged in format version 1.

**Cause.** An import whose last key has expired takes the absence of a marker as proof that no process has resumed it. [The earlier fix](idle-import-outlives-its-fence.md) lasts only as long as that marker.

**Fix.** Without a marker, a named import continues only if the log ends with its last append, or if the next append is another writer's and still has its key. `TestOwnershipOfAnIdleImportWithoutMarkers` shows it.

**Cost.** After a trim, a takeover cannot be told from another writer's appends. So a named import that is idle until those have lost their keys ends too, as does one beside another writer whose token cannot read.

**Second fix.** A pipe with a random ID was exempt, although it prints that ID and can be resumed. The exemption is deleted, so the cost applies to every import. `TestIdleImportEndsAfterATakeoverWhoseMarkersHaveExpired` shows it.

**Third fix.** An idle import fences a new random key every 10 minutes. It then checks that the takeover's first key is missing, and that its previous fence or its last key remains. Keys expire in order, so that chain proves that no takeover has been stored and has expired.
An import that keeps reaching its leader thus continues beside any writer, with any token. `TestOwnershipOfAnIdleImportWithFencesBesideAnotherWriter` shows it with a mock. Real keys last an hour, so only the answers to a fence's probes were checked on real nodes.

It costs an idle pipe one fence and three queries in 10 minutes.

**Rejected.** Renewing the import's marker instead. That would replace a takeover's marker, and destroy the previous fence before it has been checked.

**Review by another model.** The refusal for a random ID was only read: real keys last at least an hour.
