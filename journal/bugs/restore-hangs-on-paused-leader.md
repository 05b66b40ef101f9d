# A restore hung on a paused leader

**Found by** a model that tested the archive.

**Symptom.** It made no progress for over 100 s, with `--timeout 10s`.

**Cause.** The stream had no deadline.

**Fix.** Opening the stream, and each message, may take half of the stall timeout. Sent appends count as progress.

**Tests.** `TestRestoreContinuesAtTheSuccessorOfAPausedLeader`.

**Cost.** A leader that accepts less than 1 MiB in that time causes a retry.
