# A copy of the bucket kept a tenant that was erased after it was made

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** A tenant was deleted between the first copy and the change of `--archive-url`. With `erase_time` set, its records stayed in the new bucket until the hourly sweep.
A catalog in `lost/` kept its name and settings, so a restore of it first blamed a recovery.

**Cause.** `deleted/ID` arrived only with the second copy, after the new metadata leader had swept the bucket and replaced the copied catalog.

**Fix.** After a change of the location, each metadata leader stores the missing marks of the erasures that the metadata remembers, and sweeps at once. Those tenants do not count as lost.

**Limits.** The metadata remembers the last 1,000 erasures. Earlier ones wait for the second copy and the hourly sweep, as do objects that the second copy brings back.
Until the change, the cluster does not know of the copy.

**Cost.** One listing of `deleted/` and one more sweep in each term of the metadata group, in a cluster whose URL has changed.

**Test.** `TestTenantThatWasErasedAfterTheCopyLeavesTheNewBucket`.

## Under the same URL

A bucket that was rolled back brought erased tenants back too. Each metadata leader now repeats the remembered erasures whatever the URL, and again when the bucket has lost its catalog: `TestTenantThatARollbackOfTheBucketBringsBackIsErasedAgain`.

Repeating all erasures instead of the last 1,000 was not built. The metadata would have to keep every deleted ID for good, because a tenant that it merely lacks can be one that a recovery has lost, whose objects must stay.
A move copies `deleted/` from the old bucket, so the limit applies only if that is lost or rolled back, and over 1,000 tenants were erased since the copy.
`TestTenantThatWasErasedBeforeAThousandOthersIsErasedAgainAfterARollbackOfTheBucket` is an expected failure. With 999 others the tenant is erased again.
