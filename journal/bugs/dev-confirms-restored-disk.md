# `fairlog dev` confirmed a restored disk by itself

**Found by** a model that tested real processes. **Fixed.**

**Symptom.** While `dev` was stopped, one directory was restored from a backup and another was deleted. The third node lagged. The start succeeded with 10 of 20 acknowledged appends, reported nothing, and assigned their offsets again.

**Cause.** The launcher confirmed every disk that waited beside a lost one, which states that it has not been restored. It had no evidence for that.

**Fix.** When a node exits, the launcher records the highest modification time in its data directory. It confirms a disk only if that time is unchanged. Otherwise `dev` keeps running, writes `cluster.json`, and prints the command for the operator.
A flag for all confirmations would have made [the ordinary restart during a refill](dev-restart-during-refill-fails.md) manual again.

**Cost.** Beside a lost disk, a start needs the operator if the launcher was killed, a node was started by hand, or the directories were copied without their times.

**Test.** `TestLocalClusterLeavesARestoredDiskBesideALostOneToTheOperator`.
