# A resumed Tail stopped following new tenants

**Found by** a model that tested consumers, before their release.

**Symptom.** A `Tail` with only `consumer` followed all tenants. Repeated with its last positions, as documented, it followed only those, without an error.

**Cause.** The empty prefix was the default only while `positions` was empty, so the resumption changed the request's meaning.

**Fix.** Only `tenant_prefix` selects tenants. `part_count` without it is refused, and so is `consumer` with neither it nor positions.
The three SDKs select tenants themselves and had the same default, which a second model found. They now have the node's rule. Go needs `AllTenants` for the empty prefix.

**Test.** The refused queries at the end of the test of selections in `cmd/fairlog/consume_test.go`, and the row of `TestSDKScenarios`.
