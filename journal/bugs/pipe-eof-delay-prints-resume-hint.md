# A pipe of one line printed the hint to resume it

**Found by** a model that tested the clients: `(sleep 0.3; echo line) | fairlog append` wrote to stderr on success. No release had the bug.

**Cause.** The end of a pipe [waits for a signal](interrupt-stores-partial-line.md) for longer than a batch waits for lines, so the input did not count as ended at its first append.

**Fix.** During that wait the pipe reports that it has no further line.

**Tests.** `TestDrainedInputOfOneAppendIsNotLong`, `TestPipeIsDrainedDuringTheWaitForASignalUnlessALineIsIncomplete`.

**Cost.** None. A last line without a newline still waits for the signal, because it may be truncated.
