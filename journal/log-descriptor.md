# One log descriptor

## Problem

`groupstate.Log` had three partial positional encodings: the base, the ages and an extension. A checkpoint, a peer's response, a part of the archive, a restore and a retained log
each combined them differently, the ages travelled beside the log as bytes, and an import ended with up to four commands whose fields were copied by hand.
Nothing failed when a path forgot a field. Streams and consumer positions would add fields to every path.

## Decision

[The format](../docs/formats/log-descriptor.md) is one protobuf message, and one table, `logFields`, binds each field of the struct to the message and gives its rule for a move, a restore and a recovery.
The table is executed, not only documented: `SetDescriptor`, the merge of the archive's parts and the salvage copy the kept fields through it.
A log outside its group is *detached*: its timeline is relative to a clock that shows 0. That removed the `ages` parameter from the leader, the move, the history and the restore step.

`internal/lifecycle/log_paths_test.go` fills every field by reflection, and runs the real checkpoint and snapshot encoders, the leader's import, the archive and the salvage, in both format versions.
A planted field without a row fails it on every path. It does not run the archiver's upload loop, packs or the restore's gRPC stream; the simulator and `TestUpgradeCopiesLogsBetweenReleases` do, for today's fields.

It guards one fix: a recovery that rebuilt a log from the archive, without a surviving copy, left out the epoch alias. A later loss of the tenant's record would have lost the alias.

| Question | Chosen | Rejected |
|---|---|---|
| Telling the encodings apart | Ten bytes `FF` before each container. No earlier decoder accepts them as a varint | A second field in each of five messages. A padded varint of two bytes, which earlier decoders read as 0 and then continue |
| Converting the struct | A row of closures for each field | The generated message as the state: the append path would follow pointers. Reflection by name: not measured |
| c141ecf's `fairlog restore` | It is refused by the object's version, 2 | Both encodings in each part: it would restore a later tenant without its new fields, and report success. It ignores a part's decoding error, so the prefix alone would give it an empty log |
| This CLI and a cluster of c141ecf | The first response has the format version | |
| Checkpoints before the raise | Messages. Their outer layout already excludes earlier releases | |

`SetDescriptor` names its path, because a restored log is archived while it is imported and must keep its own `Archive`, while a moved log takes its source's.
A test compares its result with that of the earlier commands for 2,000 random imports. Those commands' code is unchanged.

Fuzzing found that the positional decoders accepted logs, such as one with phase 48, whose descriptor would then be refused. Both now refuse them.

**Review by another model.** No defect, on real processes beside c141ecf, one run each: 223 moves and 2,576 keyed appends across an upgrade with kills and an empty disk, then a restore of that archive; a raise during a restore; a recovery from the archive and one from another group's retained log, each with a survivor of either release; and a `retention_age` of 45 s through four moves, the raise and a restore, which trimmed after 46 s in both clusters. Not tried: key expiry, clock faults, and a raise that is known to fall inside a snapshot or a recovery.

## Cost

`BenchmarkCheckpoint`: 100,000 logs in 64 groups, on one core of a machine with a load average above 60, three alternating runs. The positional encoder is the earlier code, moved.

| | Positional | Message |
|---|---|---|
| Encode, without an archive | 60, 67, 72 ms; 27 MB allocated | 50, 51, 52 ms; 8 MB |
| Encode, with an archive | 108, 124, 126 ms; 61 MB | 82, 78, 64 ms; 18 MB |
| Decode, without an archive | 48, 40, 51 ms | 67, 83, 87 ms |
| Decode, with an archive | 81, 88, 79 ms | 172, 174, 124 ms |
| Bytes for each log | 53; 137 with an archive | 55; 152 |

The encoder reuses one message, reserves its buffer once and looks each log up once instead of up to four times. These were not measured separately.
Decoding takes up to twice as long, because it allocates each submessage. It runs at a start, and for one group at a snapshot, so it was left simple.

## What a new field must still consider

- The encodings of format version 3 omit it. A node selects them by its own copy of the metadata, so the command that first sets the field must follow a `RequireMetadata` at or above the raise.
  A restore into a cluster at version 3 would drop the field too, and must then be refused.
- The archiver uploads a log only if `Progress.Covers` is false, and a restore and a recovery order parts by their last commit time and key horizon. A command that changes only the new field should therefore take a commit time, as a fence does.
- `Log` is copied by value, so a map or a slice in it must be replaced, never modified.
- Every fetch of a copy answers with the descriptor. `EncodeWithoutAges` should omit a large field.
- No field is kept by a recovery yet, because each has a merge of its own. A kept one gets the survivor's value, or the archive's if that is ahead.

## Extensions of the envelope

[Streams](streams.md) are the only one, with tag 1. The design needs no change to the envelope's layout.

An extension is an entry of the `headers` field whose name is the two bytes `FF` and *tag*, and whose value is its content. A header's name must be UTF-8, which never has `FF`. Entries are sorted by name,
so the extensions follow the headers in the order of their tags, each at most once.

- An append without one has the same bytes and runs the same code. An extension costs 4 bytes and its value, up to 127 bytes. The envelope's checksum covers it.
- The WAL, sorting, repair, snapshots, moves, the archive and the restore treat `Append.Headers` as opaque bytes, so they carry it unchanged.
- `record.SplitHeaders` separates the headers from the streams.
- The digest covers only the body, so a retry with other stream names is not a `KEY_CONFLICT` unless the digest's definition changes.
- The leader writes one only from format version 4. c141ecf would show it as a header, and its restore is already refused for those objects. A restore into a cluster at version 3 refuses it, and `RestoreLog` validates it.

Rejected: a flag in a high bit of the record count or the commit time, followed by a new sized field. It also costs nothing when unused, but `Append`, `Draft`, `Scan` and every computation of a stored size would need the new field.

## One way to copy a log: not built

`logcopy` already has one copy loop, with a `Sink` for proposals and one for direct ingestion, and it reads a local log through the same `Caller` as a remote one.
What remains outside is the archive as a source. A restore reads it in the CLI, with parallel downloads and no event loop. A recovery merges it into a log that already has data, with rules for lost fences.
A common interface would wrap those two loops without removing either.
