# A worker that was started wrongly fenced the running ones

**Found by** a model that read the code of consumers, before their release.

**Symptom.** A worker whose token had only the scope `consume` took its tenants over, and then failed at its first read. No worker was left.
Go's `Consume` with a computed `Tenants` that happened to be empty took over every tenant of the token.

**Cause.** The search for positions and the takeover both passed with `consume`. In Go, an empty list and no list meant the same.

**Fix.** `GetConsumerLag` with `include_missing`, with which every SDK's worker starts, needs `read`. Go's `Consume` needs `Tenants`, `TenantPrefix` or `AllTenants`. Python and TypeScript already refused an empty list.

**Test.** `TestRefusedWorkerTakesNoTenantOver`.

**Cost.** `fairlog consumer lag --include-missing` needs `read`.
