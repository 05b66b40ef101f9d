# A confirmation deleted records that it had not counted

Found by a model that tested the clients. While the prompt of `trim` or `tenant update` was open, the tenant was deleted and created again, and the answer deleted the new tenant's 500 records.

**Cause.** The commands named the tenant only by its name.

**Fix.** Both send the ID that was counted. The node compares it, and from format version 3 so does the replicated command. After the prompt, `trim` also fails if its offset was above the counted end, and `--hold=false` if the suspended limits have changed.

**Tests.** `TestConfirmationCoversOnlyTheRecordsThatWereCounted`, `TestUpdateComparesTheTenantIDFromFormatVersion3`.

**Cost.** `UpdateTenantRequest` has a `tenant_id`.
