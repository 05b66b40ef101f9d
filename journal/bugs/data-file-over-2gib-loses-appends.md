# A data file over 2 GiB lost acknowledged appends

**Found by** a model that tested storage.

**Symptom.** 280 tenants each finished one 8 MB upload at about the same time. Every replica wrote a data file of 2,245 MB, and the appends beyond
byte 2^31 were unreadable on all of them. A read could quarantine one leader after another, and an erasure could zero live appends of the next file.

**Cause.** A position has 31 bits for the file offset, and `makeDataPosition` ORed a larger offset into the file number. A sort had no size limit,
because a run spans at most 128 MiB of WAL. That bounds only the envelopes: a bulk append's chunks are staged earlier, in any amount.
The first release has no sorts, and its compactions end at 1 GiB and one window, so it cannot write such a file.

**Fix.**

- Every compaction, sorts included, ends its file at the size of 32 windows, which is at most 1 GiB. The rest of a run stays in the WAL for the next compaction.
- `dataWriter.locateAppend`, which all writers use, refuses an offset, size or file number that the index cannot encode. The key index already checks its slot count.
- `logstore.Open` rewrites an existing oversized file before any read or maintenance (`oversized.go`). For each live entry it tries the locations that the position
  can stand for, in the order in which the sort wrote them, until the append passes verification. The durable manifest keeps the old file until the next checkpoint.

Copying only the part above 2 GiB would need less space, but the old file would keep a tail that erasures cannot address.

**Tests.** `TestRunOfStagedUploadsIsSplitIntoBoundedDataFiles`, `TestDataWriterRefusesALocationThatItCannotEncode`,
`TestOpenRecoversTheAppendsOfAnOversizedDataFile` and `TestRewriteOfAnOversizedDataFileSurvivesAFailureAtEachOperation`.

Three directories that 77f9a9b had written, each with a file of 2,245,451,776 bytes, were upgraded in three states. All 280 uploads then read back from each node:

| State | Steps |
|---|---|
| No quarantine | None. The start took 7 s on tmpfs |
| Two nodes quarantined by reads, quorum lost | `node recover` on the third |
| The third quarantined too, by its marker file | Its `quarantined/1` as the data directory, the others empty, and `node recover` |

**Cost.** No format change. A node with such a file needs its size in free space for one start, and refuses to start without it.
