# A superseded import stored its lines again after a long pause

Found by a model that tested the clients. An import was idle while another process completed it. Once the fence of its next key had expired, it continued and stored 100 lines twice.

**Cause.** Only that fence stopped the earlier owner of a run.

**Fix.** After 2 s without a result, an import looks up its last key. If that is stored, any later fence is too. If it has expired while the import's marker or a later key exists, another process has resumed the import.

**Rejected.** An old `first_sent_time` would end every import that is merely idle for a day.

**Test.** `TestIdleImportIsSupersededEvenAfterItsFenceHasExpired`.

**Cost.** One lookup before the first line after a pause.
