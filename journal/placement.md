# Placement of replicas, tenants and leaders

## Problem
Messages coalesce per pair of nodes, and CPU goes to wake-ups, so a node's cost grows with its number of peers.
That number must stay small at 96 nodes and 1,024 groups, also after nodes are added and replaced. Leaders must
follow the load, but each transfer pauses its group, so they must not flap.

The figures come from the tests and benchmarks of `internal/placement` and `internal/metadata`, not from a
running cluster.

## Layout
Replica slots are numbered zone by zone and node by node, and wrap around the groups. Three equal zones then form
cells (fixed triples of nodes), and every node has 2 peers. The same rule needs no special case for one, two or
four zones or for zones of 32, 32 and 31 nodes; the tests bound those at 6 peers.

An added node takes groups from the fullest nodes of its zone, chosen by group ID only. Zones that divide the
groups alike keep doing so, so three added nodes form a cell in any order, without knowing about each other.

| Step | Highest peer count, 12 nodes and 64 groups | 96 nodes and 1,024 groups |
|---|---|---|
| New cluster; one, two or three nodes added to each zone | 2 | 2 |
| Drain a node, then add one | 2 | 2 |
| Add a node, then drain one, each replica going to the emptiest node | 8 | 62 |
| The same, restoring cells when the zone has one node per cell (chosen) | 2 | 2 |

Wrong guess: that balanced counts with minimal movement would keep the cells. In the usual replacement order the
new node first takes a group from every cell, and a minimal drain leaves it that way for good. Restoring the cells
moves those groups a second time, which is about one more node's worth of data. Draining first has the same cost.

Known limit: while the zones have different sizes after a change, one node, or the two left in a split cell, has
peers in up to every cell. The count falls when the other zones get their nodes, or the drained node is replaced.

## Leaders
A node hands over the group with the largest product of its load and the margin, where margin = own load -
receiver's load - group load. That lowers the sum of squared loads, so the rule converges. The margin must exceed a
fraction of the node's own load.

Simulation: 12 nodes, 64 groups, Zipf loads with exponents 0, 0.5 and 1.1, 20 seeds each. All leaders start in one
zone, all nodes decide at once from the same figures, and each group's measured load has uniform noise of 10%.
Late transfers are those of rounds 61 to 300, summed over the seeds. Imbalance is the worst ratio, with or without
noise, of a cell's highest load to a lower bound of the optimum.

| Margin | Late transfers, by exponent | Imbalance, by exponent |
|---|---|---|
| 0.1% | 15,338; 6,728; 7,144 | 1.125; 1.129; 1.104 |
| 5% | 3,258; 654; 1,197 | 1.125; 1.119; 1.104 |
| **12%** | 0; 11; 8 | 1.125; 1.169; 1.110 |
| 25% | 0; 11; 7 | 1.125; 1.283; 1.229 |

Without noise no margin has a late transfer. 1.125 is optimal for 16 equal groups on 3 nodes. Noise well above 10%
would cause transfers again, so the caller must smooth the loads. Below 1 MiB/s nodes balance leader counts, and
reach 5 or 6 each in the minimum of 40 transfers.

`TestRestartedNodeRegainsItsLeadershipsWithinSeconds` had passed by luck: 45 of 96 seeds failed it. Each sender plans half of what the receiver needs, but the first transfer ended the receiver's stability before the other sender's turn came.
Both now plan in the tick after the receiver becomes stable, and all 96 seeds pass.

## Cost of the metadata
96 nodes, 1,024 groups and 30,000 tenants encode to 1.0 MB. Three runs of
`go test ./internal/metadata -bench . -benchtime 10x` on a shared AMD EPYC virtual machine; with so few
iterations the caches are cold.

| Operation | Time |
|---|---|
| Guaranteed rate of a tenant | 0.5 to 0.7 µs |
| Update a tenant | 66 to 72 µs |
| Snapshot, without encoding | 0.30 to 0.35 ms |
| Fill an added node | 1.4 to 1.5 ms (10 ms in one run of a version that scanned all groups for each group) |
| Drain a node | 1.4 to 2.0 ms |
| Create 1,000 tenants | 5.1 to 6.1 ms |
| Restore | 27 to 31 ms |

The last four hold the event loop for that long. They are operator actions, or happen at startup and catch-up.
