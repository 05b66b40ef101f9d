# One scan of the WAL for all shards

All shards of a node share one WAL. A snapshot or a compaction of unsorted appends now shares its reads with those of the other shards.
