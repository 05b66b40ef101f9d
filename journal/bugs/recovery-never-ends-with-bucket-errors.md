# A recovery never ended while some requests to the bucket failed

**Found by** a model that tested recovery on real processes: 246 attempts in 85 s, with 130 packs and one failure in four requests.

**Cause.** One failed request started the group's salvage again, which reads the manifest of every pack.

**Fix.** A recovery makes up to eight attempts at each request.

**Failed attempt.** Repeating each step for 2 s. The step that verifies a tenant's packs is one request for each block, and still never succeeded.

**Cost.** `recovery_waiting` reports a bucket that does not answer after up to 80 s.

**Test.** `TestRecoveryEndsWhileSomeRequestsToTheBucketFail`.
