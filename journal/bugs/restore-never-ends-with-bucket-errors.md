# A restore stalled while some requests to the bucket failed

**Found by** a model that tested the operator's procedures on real processes and SeaweedFS.

**Symptom.** A tenant had 600 segments, each with a fence. With 2% of the responses truncated, `restore` failed after 272 s at offset 1,062 of 2,440, and its repetition at 1,071.
With status 503 for 30% of the requests, two runs ended at offset 241. Without errors it took 5 s.

**Cause.** One failed read ended the attempt, and each attempt sends every page of keys again. [A recovery](recovery-never-ends-with-bucket-errors.md) had the same mistake.

**Fix.** Up to four attempts at each read of a tenant's history. The two cases take 7 and 38 s.

**Not attempted.** Skipping the pages that the cluster has stored, which needs a change of the protocol. A far longer history can therefore still stall at such a high error rate.

**Cost.** If the bucket does not answer, an attempt lasts 40 s instead of 10, and so can the wait after a first signal.

**Test.** `TestRestoreEndsWhileSomeDownloadsFail`.
