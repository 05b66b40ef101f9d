# A catch-up that a quorum waited for took one disk read for each entry

Found by a model that tested real processes on modelled disks. **Fixed.**

**Symptom.** Three nodes have 16 groups, disks of 125 MB/s and 3,000 IOPS, and 10,000 appends/s of 1 KB. One restarts after 40 s, and another is killed 1 s later. No group commits for 56 to 62 s, for a lag of 4 s of a disk.

**Cause.** A group without a quorum left [the shared pass](catch-up-never-ends-with-few-iops.md), so that it would not wait for other groups. The loss of a node does that to all groups at once.

**Fix.** Urgency now selects the members of the pass (`selectReplays`), and is no longer a way around it. While a peer has groups without a quorum, only those take part, and their reads are not paced.
A group whose entries cost less alone than an equal part of that pass goes first, so a quiet group does not wait for the backlog of an import. All such groups together cost at most the pass.
The same faults now give 5.6 s for each group, in one run.

**Cost.** The peer's other groups read nothing meanwhile. Groups of similar size return together, at the end of the pass.

**Tests.** `TestCatchUpThatQuorumsWaitForTakesAboutTheTimeOfItsBytes` takes 2.6 s for 2.3 s of a disk. Before, no group had returned after 4 s.
`TestShortCatchUpThatAQuorumWaitsForPrecedesALongOne` keeps what reading alone was meant for.
