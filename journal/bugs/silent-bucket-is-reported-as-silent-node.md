# A silent bucket was reported as a silent node

**Found by** a model that tested the CLI on real processes. **Fixed.**

**Symptom.** While the bucket did not answer, `fairlog read` of an archived record ended with `TIMEOUT (outcome unknown)`, and blamed a healthy node. Nothing named the archive.

**Cause.** The node waited 5 s for the bucket, whatever the request's deadline. That is also the Go SDK's timeout for an attempt, so the client left just before each refusal.

**Fix.** A read that is known to need the archive ends at nine tenths of its deadline, as an append does, with `THROTTLED`. So does one that a follower has forwarded.

**Cost.** Such a read has a tenth less time.

**Left.** `read-stream --current-version` still reads the stream's last record, and so gets that refusal too.

**Test.** `TestReadThatWaitsForTheArchiveIsRefusedBeforeItsDeadline`.
