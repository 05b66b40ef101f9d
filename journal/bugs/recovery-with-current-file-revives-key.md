# A recovery with the current key file revived a retired key

**Found by** a model that tested the operator's tools, before the release of key rotation.

**Symptom.** The survivor had missed a retirement, and got the current key file, as the runbook says. After its recovery, a refilled node that still had both keys accepted a new admin token of the retired one.

**Cause.** A recovery suspended only the keys in its node's file. The file's list of retired keys never reached the recovered metadata.

**Fix.** `RecoverGroups` carries that list, and the recovered metadata retires those keys. If one was its active key, each node signs with its oldest other key.

**Test.** `TestRecoveryWithTheCurrentKeyFileKeepsARetirement`.
