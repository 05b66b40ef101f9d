# A node with many shards exited for lack of file descriptors

**Found by** a model that tested sizes.

**Symptom.** With `--shards 16` and a limit of 1,024 descriptors, a checkpoint failed with `EMFILE` after 15 s, while the clients were within their half of the limit. The node alone held up to 595.

**Cause.** Each shard keeps the runs of its key index open, up to about 28, and up to 32 files for a compaction. The limit was divided without regard to the shards.

**Fix.** A shard needs 128 descriptors of the limit, of which half are for clients. The default number of shards is lowered to fit, and a larger `--shards` is refused at the start. The measured use was 37 for each shard.

**Test.** `TestShardsFitTheFileDescriptorLimit`.
