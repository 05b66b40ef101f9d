# A wiped node that ran `init` never refilled

**Found by** a model that tested the operator's procedures.

**Symptom.** After another founding node had been replaced, such a node neither refilled nor exited.

**Cause.** It discarded its directory only once most nodes of its spec had refused it.

**Fix.** A directory without entries that no member admits is also discarded once two nodes of any ID know an earlier founding directory of its node; one suffices for a spec of one or two nodes.
Counting every refusal would let two nodes with a wrong spec make a real founder discard its directory.

**Test.** `TestInitOnWipedDiskRefillsAfterAnotherFounderWasReplaced`. The simulated operator no longer empties such directories.

**Limit.** The founder of a one-node cluster that runs `init` again, and starts without `--join`, founds a new cluster at once.
