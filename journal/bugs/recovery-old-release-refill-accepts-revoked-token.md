# A node of 77f9a9b that refilled right after a metadata recovery accepted suspended tokens

**Found by** a model that tested recovery on real processes.

**Cause.** The recovery checked only the running nodes, and left the format version at 2 for about a second. An old node that registered meanwhile stored the metadata without the suspension, and kept that copy after its upgrade.

**Fix.** The recovered metadata has format version 3 from the start.

**Cost.** A node of an earlier release that is down during such a recovery is refused until it is upgraded.

**Test.** `TestMetadataRecoveryExcludesEarlierReleasesAtOnce`.
