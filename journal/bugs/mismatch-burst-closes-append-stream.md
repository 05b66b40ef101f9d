# A burst of large failures closed an append stream

**Found by** a model that read the poller, before its release.

**Symptom.** With the MTU 1500, up to 14 of 100 bursts of 20 mismatches of 100 streams closed the connection, and another tenant's append became `UNKNOWN`.

**Cause.** A worker of the poller writes up to 64 results without waiting. It bounded their count, and a failure can have 26 KB, so the socket's backlog of 64 KiB overflowed.

**Fix.** A worker leaves results with over 8 KiB of failures to the stream's sender, which waits.

**Cost.** One addition for each result.

**Test.** `TestWorkerLeavesResultsThatCanExceedTheBacklogToTheSender`.
