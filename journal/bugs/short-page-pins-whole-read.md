# A short page kept the whole buffer of its storage read

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** 260 unread pages of under 32 KiB took a node of 512 MiB to 1.5 GiB, with `response_bytes` at 0.

**Cause.** The records alias the buffer of the storage read, or a block of the archive or of a prefetch. The reservation counted only the records.

**Fix.** `detachAppends` copies a page that has under 512 KiB, or under 7/8 of what was read. With 480 such calls, the peak is 360 MiB.

**Cost.** One copy of such a page. A page of at least 512 KiB can still keep the rest of its first and last block, of up to 1 MiB each.

**Test.** `TestUnreadPageDoesNotKeepTheBufferOfItsStorageRead`.
