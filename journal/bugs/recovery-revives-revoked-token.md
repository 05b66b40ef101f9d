# A recovery of the metadata group revived revoked tokens

**Found by** a model that listed the known limits. A token was revoked while the survivor was down, and worked again after `node recover`.

**Cause.** The revocation was only on the lost disks. The survivor cannot tell whether there was one, nor for which token.

**Fix.** The recovery suspends every token that was issued before it, until `fairlog token accept-earlier`. They get `UNAVAILABLE`, so their clients retry and resume.
The token that ran the recovery is exempt, because it could accept the others anyway.

A revocation that waits for every metadata replica could not be lost, but one dead node would then block it when it is most needed.

**Cost.** After a recovery of the metadata group, tenants' clients stay down for one more command, also in groups that kept their quorum.

**Test.** `TestRecoverRevivesNoTokenWhoseRevocationItLoses`.

**Mixed releases**, found by a model that reviewed the fix. A node of an earlier release ignores the suspension, so the metadata group is now recovered only once every running node supports format version 3.
Test: `TestMetadataRecoveryRefusesAReleaseWithoutTokenSuspension`.

**A signer's clock that is ahead**, found by a model that tested the fourth release. Its token looked newer than the recovery, so an admin token whose revocation was lost worked again.
During a suspension, a token whose issue time is over a minute in the future is now suspended too. Test: `TestSuspensionCoversATokenFromAClockThatIsAhead`.
It becomes valid if the suspension outlasts the clock's error, because it then equals a token that was signed just now.
Accepting only tokens that the cluster has recorded would close that, but would refuse every new offline token, with which an operator may have to end the suspension.
`TestEarlierTokenFromAClockThatIsAheadStaysSuspended` is expected to fail for that.
