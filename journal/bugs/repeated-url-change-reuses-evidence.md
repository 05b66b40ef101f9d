# A repeated change of the URL reused the evidence of a lost one

**Found by** a model that tested recoveries on real processes. [An earlier fix](recovery-ignores-complete-copy.md) caused it. It was not released.

**Symptom.** A change from bucket A to B was lost with the metadata. The cluster archived more in A, and repeated the change. A second recovery did not wait for the copy, and kept 0 of 5 archived records.

**Cause.** The second announcement arrived at the nonce of the first, whose list in B still named the tenant as unwritten.

**Fix.** A nonce belongs to [one announcement](recovery-accepts-copied-location.md). It depends on a random number of the process and on the metadata's term, and the search for a reusable location is deleted.

**Rejected on paper.** The finder's patch, which passes its script, added the highest log epoch to the nonce. A recovery of the metadata alone need not raise an epoch.

**Cost.** A survivor that has missed the change always waits for the operator, also in a verified bucket.

**Test.** `TestRecoveryIgnoresTheVerificationOfAMissedChangeOfTheURL`. It replaces a test that required the reuse. `TestWaitingRecoveryDoesNotPostponeTheAnnouncementOfItsURL` now confirms the copy.
