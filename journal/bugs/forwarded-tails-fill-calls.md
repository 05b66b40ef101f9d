# Idle forwarded tails filled the leader's calls

**Found by** a model that tested the clients.

**Symptom.** At 256 MiB, two followers each forwarded an idle gRPC `Tail` of 3,000 tenants. The leader refused 40% of another tenant's appends as `THROTTLED`.

**Cause.** Each position waits at the leader in a call of its tenant. A tenant's first call only has to fit, so thousands of tenants took the pool's reserve.

**Fix.** The leader accepts such a watch only while half of `calls` is free. Otherwise the forwarding node polls. The same load then had no refusal.

**Test.** `TestWatchesOfOtherNodesLeaveHalfOfTheCalls`.

**Cost.** A position that polls sees a record up to 250 ms later. With half of 1,000 idle positions polling, the leader uses about twice the processor time that their watches took.

**What went wrong first.** A refused watch was repeated every 100 ms, which took 142% of a core at the leader instead of 31%, as a model that tested this fix found. The position now polls for 2 s first. `TestRefusedWatchIsNotRepeatedAtEachPoll`.
