# A restore lacked fences that were older than its records

**Found by** a model that tested the archive.

**Symptom.** 14 of 100 fenced keys were stored without their token.

**Cause.** A part's keys are exported after its end has been chosen. An append in between replaces the fence in the index, and is not in the part either.

**Fix.** The leader keeps each replaced fence until its append is uploaded, and a part that ends before the append gets it.

**Tests.** `TestUploadKeepsAFenceThatALaterAppendReplaces`.

**Cost.** Up to 65,536 fences of 56 bytes for each tenant.

**Rejected.** Exporting every later key as a fence: the retry of a lost append would be refused.

**Left.** The fences are in the leader's memory. If a backlog needs several objects, a new leader's first ones can lack a fence whose append follows in a later one.

**Expected to fail.** `TestUploadOfANewLeaderKeepsAFenceThatALaterAppendReplaces`.
