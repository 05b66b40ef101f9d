# The keys of appends that a recovery lost got `KEY_FENCED`

**Found by** a model that tested the operator's tools, with a survivor that was copying a snapshot.

**Cause.** The key index cannot delete, so the recovery replaced keys beyond the log's end by fences.

**Fix.** It replaces them by a value without records and with digest 1, which a leader takes for an absent key. A leader of 77f9a9b still takes it for a fence.

**Cost.** A real fence that the lost append had superseded is lost with it.

**Test.** `TestRecoveryDiscardsKeysOfLostAppends`. It replaces `TestRecoveryFencesKeysOfLostAppends`, whose client resolved the key and so accepted the fence.
