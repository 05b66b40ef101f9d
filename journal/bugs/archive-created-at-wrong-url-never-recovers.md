# One wrong URL disabled the archive permanently

**Found by** a model that tested the archive.

**Symptom.** If the metadata leader had a mistyped URL at the creation, correcting it did not help.

**Cause.** The first announcement fixed the archive's ID.

**Fix.** A new archive is provisional until a majority of the nodes has found it. Meanwhile it gets no logs, a restore ignores it, and a metadata leader that lacks its marker replaces it.

**Tests.** `TestArchiveThatOneNodeCreatedAtAWrongURLIsReplaced`.

**Cost.** In a rolling restart, uploads start halfway. An archive that an earlier release or a majority has put at a wrong URL must be copied to the right one.

**Rejected.** Replacing an archive that has uploads: each log would need a command that forgets its chain.
