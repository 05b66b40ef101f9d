# TypeScript's consume ignored its signal during a takeover

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** While the put of a named tenant was throttled, `consume` did not resolve after its signal was aborted.

**Cause.** The signal ended the tail's calls, whose failures woke its loop. A takeover has another signal, so no call failed.

**Fix.** The signal wakes the loop itself.

**Test.** "consume ends with its signal during a takeover".

**Cost.** None.
