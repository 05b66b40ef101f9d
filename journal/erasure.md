# Erasing a deleted tenant

## Problem

A deleted tenant's bytes stayed in reused WAL segments, in data files that were more than half live, and in key runs, with no bound on the time.

## Options

Only the last one was built (6d3093d).

| Option | Assessment |
|---|---|
| Encrypt with a key for each tenant, and destroy the key | It costs CPU on every append, and does not cover existing data |
| Compact every data file that the tenant is in | A tenant is in nearly every file, so one deletion would rewrite the disk |
| Zero the tenant's ranges | The index no longer knows where its trimmed records are |
| Zero every range that no live index entry covers | It reads the whole offset index, but writes only dead ranges |

An erasure covers all logs dropped before it, so the cost does not grow with the number of deletions.

## Evidence

A simulator test searches every file of every node for the tenant's records and keys.

The first version skipped an empty WAL segment, and recovery then quarantined an undamaged disk. Seed 5971 of a sweep found that (fixed in 378729a).

An erasure first started only when a node dropped a log. An isolated leader's uncommitted append creates no log, so its bytes stayed in the WAL while the deletion
was reported as erased. Starting one whenever a replica discards entries would rewrite the WAL after each failover. Instead every group commits one entry after a deletion,
and every node erases once all of its replicas have applied theirs.

## Open

- The deadline of 24 hours is an estimate. No erasure has run on terabytes.
- One deletion can rewrite the whole key index.
