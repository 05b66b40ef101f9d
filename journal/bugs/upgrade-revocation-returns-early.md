# A revocation during an upgrade waited for no other node

**Found by** a model that checked client histories.

**Symptom.** After `token revoke` had returned at an upgraded node, a node on 77f9a9b that had been paused for 1 s trimmed with the token, in 5 of 5 runs.

**Cause.** Below format version 3 the revocation was spread to no node, because an earlier release would propose it again.

**Fix.** It calls `ListTenants` there, which updates the node's metadata. The finder wrote this change, and measured 0 of 5 runs with it.

**Open.** A node of an earlier release that is cut off for longer forwards the token's calls without its ID, so an upgraded leader cannot check them. It could only refuse all that such nodes forward, which would end rolling upgrades.
A revocation that such a node receives waits for no other node either. A model that tested the clients then had an append accepted by an upgraded node that was cut off for 1 s.
The faulty code is released, so no test is expected to fail.

**Test.** `TestRevocationDuringAnUpgradeHasReachedEveryNodeWhenItReturns`.
