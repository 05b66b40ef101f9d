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

**Inherent** for the rest. A pipe carries bytes and their end, but no exit status. A producer that crashes after `a\nb` and `printf 'a\nb'` give the reader the same input, so any rule treats both alike.
Refusing both drops the last line of complete inputs, which both releases store and the documentation allows. [That was tried](piped-file-without-final-newline.md), and a script that repeated the command stored duplicates.

**Expected to fail.** `TestPipeThatEndsInsideALineStoresNoTruncatedLine`.
