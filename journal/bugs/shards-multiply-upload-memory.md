# Shards multiplied the memory of uploads

**Found by** a model that ran [a mixed load in cgroups](../memory-pressure.md#runs).

**Symptom.** With 16 shards, an archive and `--memory-limit 256MiB`, the kernel killed two of three nodes. Their uploads held 44 and 51 MiB of a budget of 8.

**Cause.** Each shard admits one upload above its part. An upload also counted only its object, and not its two block buffers or the rounding of all three to powers of two.

**Fix.** An upload or a redaction reserves the actual size of its builder from a budget of all shards. Packs have their own, so that they wait for no segment. The same profile now has 13 MiB.

**Cost.** At 256 MiB, a node builds at most 8 full packs and 3 full segments at once. An upload that finds room starts in the same event as before.
Fewer concurrent uploads slow a bucket with a long latency. With 16 shards, 512 MiB and 0.5 s for each upload, 576 MB were archived after 35.7 to 36.8 s instead of 15.2 to 22.9 s, in three alternating pairs on a busy machine.
With 8 shards, one pair each had 14.5 against 13.1 s at 1 GiB, and 10.7 against 11.2 s at 4 GiB.

**Test.** `TestShardsUploadFullSegmentsWithinOneBudget`, with 1 and 16 shards.
