# A steady payer lost its share after a slow leader

Found by a model that reviewed isolation. Beside floods, a payer of 400 appends/s stored 134/s at a p99 of 4 to 9 s, long after its leader had been slow for 1 to 4 s.

**Cause.** A [share is retained](share-lost-after-election.md) after an interruption, but only a blocked group, a stall of 200 ms or an idle client counted as one. Two more causes let the established rate decay:
commits that are slow enough to fill the client's window, and appends that wait for over 4 ms within the share, which establish no rate.

**Fix.** The time in which a group's commits lag by over 40 ms, and the wait of an append within the share, count as interruptions too.
Of 28 slowdowns at each of three seeds, 12 lost the share before, 4 with either rule alone, and none with both.

**Test.** `TestSteadyPayerKeepsItsShareAfterASlowLeader`.

**Cost.** On a path that always exceeds twice `latency_target`, a payer that turns into a flood keeps its share, up to 8 times its fair or guaranteed rate.
Shares also decay later when the disks lose most of their bandwidth: 3 s after that, [5 of 24 seeds](admission-model-fails-at-other-seeds.md) still exceed 17 ms, instead of 2.
