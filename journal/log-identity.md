# Which log an answer is about

## Positions
A projector saved an offset, its tenant was deleted and created again, and it resumed in the new log. Forced recovery adds a second way for an offset
to change its meaning.

| Option | Result |
|---|---|
| A position of tenant ID, log epoch and offset in every result | Chosen. An old epoch stays valid up to the offset at which the next began, so only a reader that saw discarded records fails |
| A recreated tenant continues the old offsets | Protects old clients too, but a read at 0 and `expected_offset: 0` would fail on a new tenant |
| Refuse a bare offset above 0 on a reused name | Breaks paging in every existing client of a recreated tenant, and needs a permanent list of deleted names |

## Deletion
Metadata is off the write path, so a leader that could not fetch it served a deleted tenant without limit, also after the name was in use again.

| Option | Result |
|---|---|
| Confirm the metadata version on each read | Reads would stop with the metadata group |
| Seal the log, then delete the tenant | A crash in between leaves a tenant that exists and never answers |
| Reserve the name until the group has committed the new metadata version | Chosen. A deletion takes three commits instead of one, and a group without a quorum delays the reuse of its names |

Writing the simulator's fault showed one more race: a delayed repeat of a deletion by name would delete the new tenant. The node now adds the tenant ID before it proposes.

## Token IDs
Revoking a mistyped ID succeeded. A list of issued tokens in the metadata would miss those minted offline, and grow without bound. Five of the ID's 16 bytes are
now a keyed checksum.

## Imports
A gzip file of 2,000 lines became 9 records. Decoding it silently would change what the same command stores, and guessing an encoding can be wrong, so the importer
refuses: any NUL or lone CR, and known signatures for a better message.

An import's progress is a chain of keys from its first, which expires first. A repeated import of a growing file then appended everything again. Refusing whenever
the tenant has forgotten any key would refuse every new named import. A marker fence, written after the appends, outlives them. For a file, its modification time is also a
`first_sent_time`.

## Offsets without an epoch

At first a `log_epoch` of 0 selected the current epoch, so after a recovery a saved offset silently named other records. It now counts as the first
epoch. The cost is that a reader of the first release stops at the cut, also after a recovery that lost nothing, which the survivor cannot know.
A reader that starts at a trimmed log's start learns that offset from a failure, so failures now carry the epoch too.

## Bare offsets in a recreated tenant

Positions protected only the readers that had adopted them. The first release's SDK sends the ID of whichever tenant has the name now, so a missing `log_epoch`
is the only sign of a bare offset. No stateless rule separates a reader that saved offset 150 of the deleted log from one that has paged to 150 in the new log.

| Option | Result |
|---|---|
| Continue the deleted log's offsets | Stateless, but breaks "offsets from 0" for every program, also for those with positions |
| Refuse every bare offset of a reused name | Deleting and recreating an empty tenant would stop old readers for good |
| Accept offsets that the leader has returned to anyone, or to the same host and token | One tail returns nearly every offset, so the stale reader passes |
| Refuse up to the deleted log's end, unless the connection's last read ended there | Chosen. The metadata keeps 16 bytes for each deleted name that had records |

An old reader that loses its connection within that range gets an error, not other records. The deleted log is now dropped only after its group has reported its end.
At first a conditional append was not checked, so a stale writer succeeded whenever the new log had exactly the old one's length. The leader now refuses a matching bare
`expected_offset` in that range. Refusing all of them would stop a program of the first release that counts from 0 in a recreated tenant. So an append passes if it has an `after_key`,
or follows its own stream's last append. A forwarding node's stream has many clients, and does not count.

The list of names grew without bound. Forgetting the oldest would bring the wrong answer back, and one floor for all names would affect every new tenant at once.
At 100,000 entries the two closest hashes now become one range, so the only error is a refusal that names the epoch to send.

## Keys after a recovery

A copy fetched a log's records and then its keys. A survivor that had skipped trimmed appends therefore had their offsets without their keys, and stored their retries again.
The first fix recorded the time of the recovery, and refused unknown keys with an earlier `first_sent_time`. It missed requests without that field, and also a restarted program,
whose SDK sets the field to the current time. Refusing those too would have stopped such writers for a day.

Copies now fetch the keys first, and never skip beyond the state whose keys they have. The recorded time is gone. The cost is that a snapshot's records start later.
