# The pause of imports for a catch-up kept a moved tenant unavailable

Found by a model that wrote none of the code, on real processes with modelled disks. **Fixed.** No release had it.

**Symptom.** Three nodes with four shards have disks of 50 MB/s, payments of 26 MB/s and 30 importers. One node is down for 12 s, while tenants of 20 to 80 KB/s move continuously.
During its catch-up, a moved tenant took no append for 3.8, 6.0 and 6.1 s in three of four runs. Without [the pause](rolling-restart-never-ends-beside-imports.md), no gap exceeded 1.5 s in one run.
The fourth run, with eight shards, had no such gap.

**Cause.** A move copies as bulk work. It seals its source after a short round, and expects the last one to be as short. If the pause began or resumed in between, the last round got a few chunks of each probe, which the shards take in turns.
A catch-up that never gains prolonged the outage in proportion to that round's bytes.

**Fix.** The chunks of a sealed move are urgent. A group with such a chunk has the window that it would have without the pause. The same load then had no gap of 1.5 s, in one run.

**Cost.** That group's other imports share the window until the round ends.

**Test.** `TestLastRoundOfAMoveDoesNotPauseForACatchUp` seals a move of 2 MB beside a catch-up that cannot gain. It takes 4.9 s, and had not ended after 20 s without the fix.
