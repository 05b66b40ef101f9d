# safe-to-stop counted a joint configuration as one set

**Found by** a model that tested the operator's tools.

**Symptom.** While a group changed from {1,2,3} to {3,4,5} and node 5 was down, node 4 was called safe to stop.

**Cause.** 3 healthy voters of 5 looked like a majority.

**Fix.** A leader reports both halves, and the half that is further from a majority decides.

**Tests.** `TestJointConfigurationNeedsAQuorumOfEachHalf`.

**Cost.** None. A leader of an earlier release reports no halves.
