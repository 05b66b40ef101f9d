# A cluster in which every node had a new address found no quorum

**Found by** a model that tested the operator's procedures.

**Symptom.** With all new addresses in `--join`, the nodes formed a star, and no rebooted replica got the answers of all voters.

**Cause.** A node dialed seeds only while it had no connection at all.

**Fix.** It dials three seeds at a time, in turn, while any peer does not answer at its address, and skips those that it is connected to.

**Test.** `TestSeedsAreDialedWhileAPeerDoesNotAnswerAtItsAddress`.

**Cost.** While a node is down, its peers dial up to three seeds every 1.2 s.
