# A restore lacked fences that were older than its records

**Found by** a model that tested the archive.

**Symptom.** 14 of 100 fenced keys were stored without their token.

**Cause.** An append replaces the fence of its key in the index. A part that ends before the append, but whose keys are exported after it, has neither.

**Fix.** The append's entry also imports the fence into the key index, under the next hash and with the append's commit time. It thus survives leader changes, restarts and moves, and the archive's export turns it back into the fence. Every release applies that command.

**Tests.** `TestUploadKeepsAFenceThatALaterAppendReplaces`, `TestUploadOfANewLeaderKeepsAFenceThatALaterAppendReplaces`.

**Cost.** An append with a fence token writes about 80 more bytes, and takes two entries of the key index.

**Failed attempt.** Keeping up to 65,536 replaced fences of each tenant in the leader's memory. A new leader's first objects lacked them.

**Rejected.** Exporting every later key as a fence: the retry of a lost append would be refused. Giving the entry the fence's commit time: a move's later rounds copy only newer keys.
