# A disk with logical blocks above 4 KiB failed the first WAL write

**Symptom.** The node exited with `write WAL segment 1 at offset 0: invalid argument`.

**Cause.** Direct I/O is aligned to 4 KiB. Only `open` had a fallback for `EINVAL`, and it succeeds on such a disk.

**Fix.** `statx` reports the required alignment, and a file that needs more uses the page cache.

**Check.** No automated test, because it needs root and a recent kernel. On Linux 7.3, with `losetup -b 16384` and `mkfs.ext4 -b 16384`,
`fairlog dev` of 97e72d84 exits. It now stores an append and reads it back. No power loss was tested there, and a 4 KiB write then rewrites its whole block.
