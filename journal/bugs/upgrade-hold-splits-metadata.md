# `--hold` through a first-release node split the metadata

**Found by** a model that tested the operator's tools.

**Symptom.** During an upgrade, a hold sent to an old node applied only on the upgraded ones. A later deletion then applied only on the
old one, the next tenant got a different group on each side, and two appends were acknowledged at offset 0.

**Cause.** The old server copies unknown protobuf fields into the command. The only check of the format version ran on the proposing node.

**Fix.** `Apply` clears `hold` and `max_key_age` below format version 2, before the validation. Refusing the command would split the
copies again, because the old node applies the rest of it. A split that 77f9a9b has left cannot be merged, since each side may have
acknowledged appends. So each node reports a checksum of its metadata, and the status names a difference as `metadata_diverged`.

**Cost.** A status request reads the whole metadata once for each version, off the event loop. While nodes of cd4b575, 77f9a9b and this
program run together, 77f9a9b still applies those fields, so an upgrade must finish before the next starts.

**Tests.** `TestVersion1IgnoresLaterFieldsAsTheFirstReleaseDoes`, `TestStatusNamesNodesWithDifferentMetadataAtOneVersion`, and
`TestHoldDuringAnUpgradeDoesNotSplitTheMetadata` on real processes. The last replaces the finder's script, which waits for format version 2.
