# A chain that has lost segments

## The problem

The replicated state names a log's last segment, and every search and upload started there. Nothing looked at a segment between its upload and its eviction.
Three reports had that one cause: [an outdated bucket under the same URL](bugs/outdated-bucket-under-same-url-loses-records.md),
[an outdated copy of a lost bucket](bugs/lost-bucket-makes-copied-records-unreadable.md), and a recovery whose survivor named a missing head.

## The design

| Rule | Mechanism |
|---|---|
| The last copy is not evicted | Evictions drop whole segments, each directly after an uncached read of its manifest and a sync |
| Intact records stay readable | A search that meets a missing or damaged manifest lists the tenant's directory, and continues below it |
| The leader uploads what it has | The next segment continues the last one below the gap. `AddSegment` always accepted any progress, so there is no new command. A lower progress now lowers `Uploaded` too, so the lag is true and a new leader continues |
| Lost packs are replaced | The collector's listing must have the packs that the term knows of. Otherwise every log of the group gets a segment |
| A gap can close | The chain keeps a link to the missing segment. Nothing records the loss as final |
| A gap can be given up | After its trim, the leader exports all keys, and the manifest's `first_sequence` ends the chain above it |
| A gap without appends needs no trim | After the same export, the manifest [bypasses it](bugs/lost-key-segment-needs-a-trim.md) |
| The bucket alone yields the records above a gap | [`restore --skip-gaps`](bugs/restore-ends-at-a-gap.md) |

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Stop a log's evictions while any segment is missing | One lost object fills the disks. A segment that has just been confirmed is a second copy, whatever else is missing |
| Continue only after an operator has declared the loss | The repair destroys nothing, so it needs no consent. A bucket that is rolled back under its URL has no command to declare it with |
| Record the gap in the replicated state | It needs a command, a field of the descriptor, and another command for a bucket that returns |
| Check the head once in each term | The bucket can change at any time. A cached confirmation has the same hole |
| Keep partial evictions, and confirm each | With a long `--archive-local-age`, each tenant would cost a request in every round |
| Confirm by a listing | It has no sizes, so it misses a truncated copy, and a directory bucket reads the whole directory |
| Replace a damaged segment like a missing one | A damaged download looks the same. The operator can remove the object |

## Cost

- An eviction reads one or two manifests, and in a directory bucket syncs the segment and its directories. An append does nothing more.
- Records stay on the disks until the newest one of their segment has the local age. While the bucket fails, none leaves them, even if it is archived and space is low.
- An hourly audit of each tenant: one listing, and two to four manifests, plus [one for each 16 listed segments](bugs/uncommitted-upload-hides-gap.md). A tenant with a gap is audited every minute.
- The metadata leader lists the catalogs every minute. It replaces a lost one, and repeats the erasures that it remembers.

## What the simulator found

`TestBucketThatLosesObjectsCostsNoRecordWithAnotherCopy` removes random objects or rolls the bucket back, beside appends, fences, trims, moves and restarts. With the earlier archiver, 10 of its 12 seeds failed.
600 seeds found these flaws in the first version of the fix:

- A rollback also brings back an old catalog, which nobody replaced.
- A missing segment with only trimmed records or keys is never read, so it stayed unnoticed. The audit now lists.
- The status advised a trim to the end of the first missing segment, which failed if the next one was missing too.

## Random seeds

Those scripts change one tenant between faults. Every sixth random seed can now also lose segments and packs, beside all other faults. Its audit requires that each evicted record has a segment that exists or was confirmed before its loss,
that a read names only lost offsets, that uploads continue, and that a restore is complete or fails. At the end, a copy of the objects or the advised trims must make every tenant restorable.

A reader suspected that evictions, which resume after a repair although no operator has declared a loss, can drop a last copy. These checks found none: only a segment that has just been confirmed is evicted, whatever else is missing.

## Limits

- A loss between a confirmation and the commit of its eviction, a few milliseconds, still costs the records.
- A confirmation reads no block, so damage within a segment after its upload goes unnoticed.
- A search uses neither a failed upload with the missing segment's sequence number, nor a segment that an earlier repair has superseded.
