# Trimming a minority of the bytes did not end a full disk

**Found by** a model that tested storage.

**Symptom.** After a trim of 40% of all records, appends still got `DISK_FULL`.

**Cause.** A data file was rewritten only under half live, and WAL segments under a third. Every file mixes all tenants.

**Fix.** While space is low, maintenance first punches holes in the ranges that are dead in the durable manifest (`holes.go`), which needs no space. It shares
the search for dead ranges with the erasure, which now skips zero blocks and so fills no hole. What holes cannot free (WAL segments, ranges under 4 KiB,
filesystems without holes) is compacted under 7/8 live. A higher ratio alone would need free space for the copy.

**Tests.** `TestTrimOfAMinorityOfTheBytesEndsAFullDisk`, `TestLowSpaceFreesDeadRangesWithoutCopying`. `vfs.Memory` has holes now, so the simulator runs this
code.

**Cost.** No format change. A nearly full disk can copy up to seven bytes for each that it frees. A copy of a directory that does not preserve holes is larger
than the original.
