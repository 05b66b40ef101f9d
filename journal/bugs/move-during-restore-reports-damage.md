# A move during a restore looked like damage

**Found by** a model that tested the archive.

**Symptom.** The command reported a gap in an intact archive.

**Cause.** The listing of all packs is not atomic.

**Fix.** The packs are listed at least twice, and again while a listed one has disappeared. That also finds the copy of a deleted pack.

**Tests.** `TestRestoreFindsAPackThatOneListingMisses`.

**Cost.** One more listing.
