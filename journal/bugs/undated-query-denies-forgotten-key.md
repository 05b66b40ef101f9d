# A key query without a time answered NOT_STORED for a stored key

**Symptom.** A key was stored, and expired. `ResolveKey` without `first_sent_time` answered `NOT_STORED` with a fence token, which invites a second copy. `LookupKey` answered `NOT_FOUND`.

**Cause.** Queries shared the rule of appends, for which a missing time must mean "new". A query has a truthful answer, `EXPIRED`.

**Fix.** Without a time, a missing key is `EXPIRED` if the log has a key horizon. The node dates a UUIDv7 itself, and the SDK's result, the CLI's message after an unknown outcome and the checker all carry the time, so they still get a final answer.

**Imports.** Their keys are exempt, by their whole form and not only by the prefix `import/`. An import detects expiry from the order of its keys. The alternative, to send the current time from the importer,
would make the CLI of c141ecf stop renewing its marker without an error, and fail every import into a tenant with a horizon.

**Cost.** A caller with its own keys and no time gets no fence in a tenant that has forgotten keys, until it repeats the query with the time.

**Test.** `TestKeyQueryWithoutATimeNeverDeniesAForgottenKey`.

**Review by another model.** Before any expiry, this CLI and c141ecf's got `NOT_FOUND` and a fenced `NOT_STORED` from real processes. The case after an expiry was only read: real keys last at least an hour.
