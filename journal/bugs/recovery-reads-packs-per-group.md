# Each recovered group read the packs of all groups

**Found by** a model that tested [the recovery of many groups](recovery-blocks-event-loop.md) with an archive on real processes.

**Symptom.** With 1,024 groups, 2,048 records and a `file://` archive, `node recover` exited with 3 and printed no offsets.
The last tenant was read after 41 to 45 s, and without an archive after 9 s.

**Cause.** Each group's salvage listed the pack directory of every group and read every pack's manifest. All groups did so at once.

**Fix.** A node runs one listing at a time. The groups that ask during it share the next one. The command now exits with 0, and the last tenant is read after 12 s.

**Cost.** A group can wait for two listings. An error makes all groups of a listing retry. The URL is checked before a listing, and not again if a deleted pack repeats it.

**Test.** `TestRecoveryOfAllGroupsSendsBoundedBucketRequestsPerGroup`. Without the fix, it fails at the simulator's memory check, with 372 jobs.
