# Balancing by load

## Problem
Groups sit on fixed triples of nodes, and only an operator moved tenants. One triple could be overloaded beside idle ones. A move could
not be canceled, and that of a tenant which appended faster than the copy never ended.

## Tenants or groups
Moving a group interrupts nobody, but copies all its tenants, takes three membership changes, and cannot divide a hot group. Moving a tenant copies
only what carries the load, and keeps every node at two peers. Only tenant moves were built. Each interrupts its tenant for one round: 51 ms in the simulator.

## Rules
- A node is compared with its best target, not with the mean, since zones of different sizes have different means.
- Nodes with a running move take part in no plan. A moved tenant's rate starts from 0 at its target, which would otherwise look idle and receive more.
  The cost: one long move keeps its six nodes out of balancing.
- A throttled tenant counts up to the larger of its guaranteed rate and its group's median. The first draft capped it at the guaranteed rate and never
  moved it. On paper, a saturated triple whose tenants are all throttled then has no candidate, and can look idler than the others.
- The time for which an imbalance must last doubles with each series of moves. In a model whose load alternates between two triples every 3 minutes, moves stop within ten periods.

## Results
The model of `internal/engine/balance`, with half of all writes on one triple and 5% noise on each group's rate. It offers every tenant as a candidate,
and its moves end within one batch. No move follows in the next 5 minutes.

| Nodes, groups, tenants | Zipf exponent on that triple | Moves in 5 minutes | Largest distance from the mean |
|---|---|---|---|
| 12, 64, 3,000 | 0; 0.7 | 347; 64 | 7.5%; 8.3% |
| 96, 1,024, 30,000 | 0; 0.6 | 876; 795 | 5.8%; 15.9% |
| 96, 1,024, 30,000 | 0.7 | 759 | 57% |

The last row misses the 20% target. Its largest tenant has the load of a whole mean node, and the rule that protects tenants with less than half of their
node's average keeps the rest beside it. That rule also keeps a flood from evicting quiet neighbors, so it stayed.

One run of `workloads/hot-triple.yaml` on 12 processes, with 2 to 12% steal time:

| Time | Hot triple, MB/s | Others |
|---|---|---|
| 60 s | 20 | 6.2 to 6.5 |
| 70 s | 16 | 7.6 to 7.8 |
| 80 s | 12 | 8.8 to 8.9 |
| 90 s | 11 | 9.3 to 9.4 |
| 110 s | 10 | 9.3 to 9.5 |

It made 229 moves, with no refusal and no unknown outcome. The 5 s windows had a p99 of 7 to 30 ms before the moves, and 9 to 21 ms during them.

## Canceling
A sealed source cannot be reopened safely, since the target may have been activated. So the target's leader first makes the move final in the metadata,
and a cancellation is refused from then on. That costs one metadata commit before the interruption, and none within it.

## A tenant that outruns its copy
After a round of at least 2 s that is not a quarter shorter than the last, the move limits the tenant to half of the copy's rate. The limit is in
the metadata, so it survives leader changes and ends with the move. An automatic move is canceled instead, because the limit can be below the guaranteed rate.
