# Recovering from a lost quorum

## Problem

Two lost disks of six stopped half the tenants and all administration for good, although the third replica had nearly everything.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Fence the old members | Force a configuration and keep the survivor's replica ID; new IDs for all | New IDs. Messages for the old ID are dropped already, so an old leader with a higher term cannot disturb the group |
| Fence groups or disks | Only the lost groups' replicas; the whole disk | The disk. A node that has acted on metadata from the lost history may have deleted a replica that the recovered metadata still lists, and would create it again as an empty voter |
| Where the replicas go | Other nodes of the zone at once; the same nodes | The same nodes. The layout keeps its cells, and the existing procedures for an empty disk and a dead node apply unchanged |
| Readers | Never reuse offsets, by skipping a gap; an epoch in the position | The epoch. A gap would also stop a reader that has only an offset, but offsets are dense in the API, the index and conditional appends |
| Make the forced state durable | A WAL record; a checkpoint | A checkpoint. The replica writes nothing until it starts, and no format changes |

## Unfinished snapshots

I first meant to refuse a survivor that was receiving a snapshot. But a refill is when a second and third failure matter most. Its
indexes then hold records beyond the applied state, and the offset index ignores an append below its end, so new appends would have read back as
old records. Its keys can also be newer than its records. The recovery now adopts the copied records, puts their keys, and turns keys beyond the
end into fences. It skips the unapplied entries in that case, because those of a deposed leader can contradict the copy.

At first only logs with an unfinished copy were examined. Disabling the fences failed no test, and writing that test showed that the
newer keys also remain after the snapshot is installed, until the replica has caught up. Every log is now examined.

## What the simulator found

Of the first 600 seeds of `TestRecoveryUnderLoad`, 4 failed. In two, the survivor crashed just after it had reported success and before its metadata was in a
checkpoint, so the recovery vanished and the old members resumed. The command now answers after the checkpoint. The other two were errors of the model.

They also showed a loss that remains: a survivor that lagged through a whole tenant move has part of the source log and none of the target, and keeps neither.
