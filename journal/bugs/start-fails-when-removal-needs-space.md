# A full node did not start if a removal or a rename got ENOSPC

**Found by** a model that tested storage. The cases of the reserves and the quarantine came from a review of every removal and rename at a start.

| Cause | Fix |
|---|---|
| The removal of an obsolete file of the usage history was fatal | It is logged, and the next start repeats it |
| On a copy-on-write disk, the removal of a reserve can itself need space | The reserve is then truncated. An empty one already counted as missing |
| A quarantine's marker, its renames and the following open did not use the reserves | Each step is repeated after the release of a reserve, as those of an ordinary open are |

A node still exits if it cannot record its boot after all reserves have been released.

**Cost.** None.

**Tests.** `TestOpenSucceedsWhenARemovalNeedsSpace`, `TestStartSucceedsWhenARemovalNeedsSpace`, `TestStartSurvivesNoSpaceAtAnyRemovalOrRename` and `TestDamagedDirectoryIsQuarantinedOnAFullCopyOnWriteDisk`.
