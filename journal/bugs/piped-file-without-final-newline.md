# A piped file without a final newline lost its last line

Found by a model that reviewed the clients' fixes. `cat FILE | fairlog append` stored 999 of 1,000 lines and exited with 1, where the previous release stored all. A script that repeated the command stored the 999 lines again. A sample under 4 KiB worked, so a user's own test would not show it. The same happened to `printf %s "$(cat FILE)"` of a CRLF file of any size.

**Cause.** The [fix of truncated lines](interrupt-stores-partial-line.md) took every unterminated pipe of 4 KiB or more for a failed producer, and a final CR for a lone one.

**Fix.** A killed producer leaves whole blocks of its buffer, so only a size that is a multiple of 4,096 is refused. In text, a CR at the end of the input is a line end again.

**Rejected.** Holding back the whole input until its end would make the refusal atomic, but a pipe is stored as it arrives, in constant memory. A pause before the end of the pipe also suggests a failure, but the result would depend on timing.

**Limit.** A producer that fails at another size, such as a broken download, again leaves a truncated record, as in the previous release. Its bytes equal those of a complete file. `--import-id` refuses both.

**Reversed.** A stored truncated line is worse than an error, so [every pipe needs the newline](interrupt-stores-partial-line.md), or `--allow-unterminated-line`.

**Test.** `TestAllowedUnterminatedLineIsStored`.
