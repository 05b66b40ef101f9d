# Which releases may run together

**Problem.** 28 version checks outside `metadata` served live nodes of cd4b575 and 77f9a9b. They were few lines, but the restart rule had an exception for
them, three known losses needed such a node, and each change had to be right under three sets of rules.

**Decision.** A peer must support format version 3. Stored data of every version still opens. Three checks replace the 28:

| Check | Effect |
|---|---|
| `identity.Gate` | Refuses an older peer, and names it in the log and the status |
| `clearance.Set.awaitsUpgrade` | No replica of a data group starts while the node's metadata is below version 3 |
| `metasync.Cache.ProposeMetadata` | Such a node proposes only the raise |

## Options

| Question | Option | Result |
|---|---|---|
| An old cluster has a dead node | The raise to 3 waits for it, as before | Rejected: no data group would serve until `node remove`, and that command would need the old rules live |
| | A silent node counts with version 3 | Chosen. The gate refuses it if it returns with less, so it has nothing to agree to. Old nodes that still run are a partition. The raise to 4 still waits for every node |
| Where data groups wait | In `group.mayServe` | Rejected: beside c141ecf at version 2, an upgraded node would win elections and then serve nothing, and followers would still need their checks |
| | Before the replica starts | Chosen. The node looks like one that is down and is not ready, so `safe-to-stop` halts a rolling upgrade |
| c141ecf beside a node whose metadata is below 3 | Refuse it | Rejected: that metadata can be from just before the raise, or empty, and only a peer can correct it |
| The CLI of 77f9a9b resumes an import | Refuse its probe | Impossible: the CLI of c141ecf sends the same bytes. The old CLI behaves as it did with its own nodes, and the changelog has the step |

`metadata/old_rules.go` names each change of `Apply` between the versions, with what a replay does without it.
The version of the `boots` file had to rise to 4 too: otherwise c141ecf would open an upgraded directory, and drop the fields that it does not know.

The raise lists the silent node in `node_ids`, so `Apply` is unchanged, and c141ecf gets the same result.

**Review.** Killed clusters were upgraded under load: from cd4b575 just after the start of a move, and from 77f9a9b with an archive and a move, also 5, 20 and 55 ms into a `node recover`. Every acknowledged append was read back.
Not tried: a restore from that archive, and a recovery that is certain to be half done.
The status advised `node recover` until the tick after the raise, and for 300 ms at any restart beside a silent node. It no longer does once a majority has answered (`TestNoRecoveryIsAdvisedOnceAMajorityHasAnswered`). Polling did not catch that window on processes.
The remaining version checks serve stored data or the time before the raise, except one in `assignAppendTime`, with which three tests write the equal commit times of older logs.
