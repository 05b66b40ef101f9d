# A copy of the bucket kept a tenant that was erased after it was made

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** A tenant was deleted between the first copy and the change of `--archive-url`. With `erase_time` set, its records stayed in the new bucket until the hourly sweep.
A catalog in `lost/` kept its name and settings, so a restore of it first blamed a recovery.

**Cause.** `deleted/ID` arrived only with the second copy, after the new metadata leader had swept the bucket and replaced the copied catalog.

**Fix.** After a change of the location, each metadata leader stores the missing marks of the erasures that the metadata remembers, and sweeps at once. Those tenants do not count as lost.

**Limits.** Objects that the second copy brings back wait for the hourly sweep.
Until the change, the cluster does not know of the copy.

**Cost.** One listing of `deleted/` and one more sweep in each term of the metadata group, in a cluster whose URL has changed.

**Test.** `TestTenantThatWasErasedAfterTheCopyLeavesTheNewBucket`.

## Under the same URL

A bucket that was rolled back brought erased tenants back too. Each metadata leader now repeats the remembered erasures whatever the URL, and again when the bucket has lost its catalog: `TestTenantThatARollbackOfTheBucketBringsBackIsErasedAgain`.

That covered only the last 1,000 erasures. From format version 5, the metadata keeps the ID of each earlier one: `TestTenantThatWasErasedBeforeAThousandOthersIsErasedAgainAfterARollbackOfTheBucket`.
It costs every node 8 bytes for each tenant that was ever deleted, and up to 7 in each copy of the metadata.

Erasing every tenant that the metadata lacks would cost nothing, but a recovery can have lost such a tenant, whose objects must stay. For that reason the IDs that earlier releases have forgotten stay unknown.
