# A recovery adopted a part of a move's target, and freed the whole log

**Found by** a model that tested recovery on real processes: 65 of 300 records were left.

**Cause.** One group was still copying [the retained source of a first move](recovery-after-move-loses-whole-log.md). Another rebuilt group compared the target of a second move with what had been copied so far, and adopted it.

**Fix.** A tenant's logs are compared only once its group has copied the sources and the targets of its moves. A group with another log of that tenant waits until then.

**Cost.** That group's other tenants wait too.

**Test.** `TestRecoveryAdoptsNoTargetBeforeItHasCopiedALongerSource`.
