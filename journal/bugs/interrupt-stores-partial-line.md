# Ctrl-C on a piped import stored a truncated line

Found by a model that tested the clients. After SIGINT to `producer | fairlog append`, 10 of 180 runs ended with a record such as `payme`, and the printed import ID then failed with "the input differs".

**Cause.** The producer's exit closed the pipe before the signal had canceled the context, and only an explicit `--import-id` required a final newline. A producer that crashed had the same effect, and an interrupted atomic append (`--key`, `--binary`) could store a part of its input.

**Fix.**
- The end of a pipe waits for a signal, for at most 100 ms and at most as long as the pipe has been read. This covers atomic appends too.
- A pipe with several lines must end with a newline if its size is a multiple of 4,096 bytes. The first rule, "at least 4 KiB", [refused complete files](piped-file-without-final-newline.md).
- A lone CR at the end of the input was dropped as a line end. It is now kept with `--raw-lines`.

**Rejected.** Requiring the newline of every pipe breaks `printf 'a\nb' | fairlog append`. Requiring it once the ID has been printed makes the result depend on timing. A producer that fails within its first line, or between block boundaries, cannot be told from a complete input; `--import-id` refuses those too.

**Tests.** `TestPipeWithAGeneratedIDStoresNoTruncatedLine`, `TestEndOfPipeWaitsForTheSignalThatKilledItsProducer`. The reference of `FuzzLineReaderMatchesReference` dropped the final CR too, and now expects it.

**Cost.** A long pipe ends up to 100 ms later. One in 4,096 complete pipes of several lines without a final newline fails at its last line.

**Second fix.** The rule of 4,096 bytes was narrower than the bug: a producer that failed after 10,001 bytes left the record `payment-439,12`, with exit code 0. No rule can tell a crash after `a\nb` from `printf 'a\nb'`,
so every pipe now needs its final newline, for atomic appends too, and that rule is deleted. `--allow-unterminated-line` accepts the line. The error prints the import ID, with which a repetition stores no duplicate.
A script that repeats the command without that ID [stores the earlier lines again](piped-file-without-final-newline.md), as after any failure of an unnamed import. `TestPipeThatEndsInsideALineStoresNoTruncatedLine` shows the fix.

**Inherent** for `--binary`, and for an atomic append whose producer fails between two lines. A pipe carries bytes and their end, but no exit status.

**Expected to fail.** `TestBinaryPipeOfAFailedProducerStoresNoRecord`.

**Review by another model.** Pipes, `/dev/stdin`, a process substitution, `--raw-lines`, `--key`, a cut CRLF and a resumption stored no truncated line on real processes. A redirected file and c141ecf's CLI store it, as documented.
