# Reads that waited for the bucket held the slots of local reads

**Found by** a model that tested 2c5a5ba7 with an application's workload.

**Symptom.** While the bucket did not answer, reads of local records took 4.9 s every 10 s, also those of another tenant at a follower.

**Cause.** An archived read kept one of `reads` or `forwarded_reads` until its timeout.

**Fix.** Each read first skips the archive, as `Tail` did, now also a read of a stream or by time. One that needs the archive is repeated with a slot of `archived_reads` or `forwarded_archived_reads`.

**Cost.** An archived read has a second attempt, with its read barrier. A node can have 32 more forwarded reads of up to 256 KiB without a reservation.

**Test.** `TestReadsThatWaitForTheBucketLeaveSlotsForLocalReads`, and `TestEachKindOfReadCanSkipTheArchive` in the simulator.

**Wrong guess.** The first version let archived reads take three quarters of the same pools. A holder that has been at its limit tries again only when it releases, so a local read still waited behind its own tenant's archived one.
