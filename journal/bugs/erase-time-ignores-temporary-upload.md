# An erasure ignored interrupted uploads

**Found by** a model that tested the archive.

**Symptom.** After `erase_time`, a file in `.uploads` still had the records.

**Cause.** Only a `Delete` removed such files, and only once they were a minute old.

**Fix.** `Bucket.AbortUploads` removes all of them and syncs the directory. It precedes each erasure and the hourly sweep. A running `Put` starts again.

**Tests.** `TestErasureRemovesAnInterruptedUpload`.

**Cost.** An upload that is in progress at that moment is written twice.

**Rejected.** A limit on the age compares the clocks of two machines.
