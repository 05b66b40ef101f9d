# A start and `--ca-file` skipped a damaged authority

**Found by** a model that tested the product, as a lead. Another reproduced it on three nodes.

**Symptom.** With a truncated second certificate in `ca.crt`, a node started and the CLI ran without a message. Neither trusted that authority.

**Cause.** [The earlier fix](damaged-authority-is-skipped.md) checked only reloads, so that an upgrade would stop no node.

**Fix.** A start, a reload, `--ca-file` and the neighbor tool share one parser. Its error names the file, the line and the cause.
The examples keep `AppendCertsFromPEM`, because a copy of them cannot import an internal package.

**Cost.** A node with such a bundle does not start, also after a refused reload, as with an invalid `node.crt`. `--ca-file` refuses a system bundle that has a certificate which Go cannot parse.

**Tests.** `TestCAFileWithADamagedCertificateIsRefused`, and `TestReloadRefusesABundleWithADamagedAuthority`, which now expects the start to fail too.
