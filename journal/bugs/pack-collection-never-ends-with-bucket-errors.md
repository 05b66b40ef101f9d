# A deleted tenant stayed in the bucket while some requests failed

**Found by** a model that tested the operator's procedures on real processes and SeaweedFS.

**Symptom.** With 3% of the responses truncated, a tenant was not erased 450 archive intervals after its deletion, and its group's packs grew from 361 to 1,089.
The status reported `archive_failing`. Without errors the erasure took 20 intervals.

**Cause.** A collection reads the manifests of all packs before it deletes any. One failed read started it again, with more packs.

**Fix.** Up to four attempts at each read of a collection and of an erasure. The case takes 25 intervals.

**Cost.** If the bucket does not answer, these jobs report it after 40 s instead of 10. Uploads report it as before.

**Test.** `TestErasureEndsWhileSomeRequestsToTheBucketFail`.
