# Streams with a token for all tenants were not paced

**Found by** a model that read the earlier journal and documents.

**Symptom.** Through such a stream, one tenant's stored appends and tailed pages took any amount of processor time.

**Cause.** They were charged to the shared account, which has no limit.

**Fix.** Each is charged to its tenant, whose later appends and positions wait without stopping the stream.

**Tests.** `TestTailOfSeveralTenantsDelaysOnlyTheOneInDebt`. `TestDuplicatesOnASharedStreamDelayOnlyTheirTenant` relied on a free stored append; it now asserts the charge.

**Cost.** One tenant gets the same rate through such a token as through its own: about 170,000 appends/s on 8 cores.

**Inherent** for frames and requests without a valid tenant. They have no tenant to charge, and a stream is read in order, so pacing them delays the valid appends of every tenant behind them.
Nor would it protect a tenant from the token's holder, who may send valid requests in that tenant's name and so use up its share and its processor time.

**Expected to fail.** `TestInvalidAppendsOfATokenForAllTenantsAreCharged`.
