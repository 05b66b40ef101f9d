# A commented-out authority blocked every reload

**Found by** a model that tested the [earlier fix](damaged-authority-is-skipped.md) on three nodes. It was not released.

**Symptom.** An operator retired an authority by putting `#` before its lines in `ca.crt`. The nodes logged an error, kept accepting its certificates on the peer port, and loaded no renewed certificate.

**Cause.** The check for damaged blocks also counted the markers in comments.

**Fix.** It ignores lines that start with `#`.

**Cost.** None. A block whose first line is joined to a comment is still refused, because its end marker counts.

**Test.** `TestReloadAcceptsACommentedOutAuthority`.
