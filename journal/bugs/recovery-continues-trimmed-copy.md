# A recovery kept a deposed leader's appends beyond a trim of the archive or of a move's target

**Found by** a model that tested recovery on real processes.

**Symptom.** The survivor was a deposed leader with five uncommitted appends. Its successor had stored two others at those offsets, and trimmed the log to its end.

| The committed copy | Result |
|---|---|
| Segments | The start offset lay inside a kept append, or at another byte. The group never refilled, or the tenant could not be restored. Two keys were stored at one offset |
| Packs | The archived trim and keys were lost |
| The target of a move | The offsets below the trim counted as kept, but had other records |

**Cause.** A recovery compares the copy's last append with the survivor's. A copy that is trimmed to its end has none, and a longer log was then assumed to continue it.

**Fix.** `verifyPrefix` then compares the copy's start boundary: the offset, the byte and the previous commit time. Appends of equal size have the same offsets and bytes
in both histories, so the time must be equal too. Without that boundary the log is replaced, as a shorter one is.

**Cost.** A move that skips to the end of its round gives the boundary the log's last commit time, which can be a fence's. If the source is lost just then, a survivor that
has missed the commit of that offset loses its later appends, which the source had begun to trim. The report includes them. A range of times would also accept a deposed leader's appends.

**Tests.** `TestRecoveryReplacesAppendsThatAnArchivedTrimContradicts` and `TestRecoveryReplacesAppendsThatTheTrimOfATargetContradicts`.
`TestRecoveryKeepsAppendsThatContinueATrimmedTarget` fails if the log is always replaced.
