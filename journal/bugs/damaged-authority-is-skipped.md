# A reload skipped a damaged authority without an error

**Found by** a model that tested the reports and limits.

**Symptom.** The new authority in `ca.crt` was indented, truncated, in UTF-16, or joined to the next block without a newline. The nodes logged a successful reload, and then refused the first node with a new certificate.

**Cause.** `AppendCertsFromPEM` succeeds if any block is valid. [An earlier fix](bom-hides-first-authority.md) covered only byte order marks.

**Fix.** The reload of a changed `ca.crt` fails unless each certificate marker belongs to a valid block.

**Cost.** None. A start and `--ca-file` skipped such a block until [a later fix](start-skips-damaged-authority.md).

**Test.** `TestReloadRefusesABundleWithADamagedAuthority`.
