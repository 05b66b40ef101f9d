# A byte order mark hid the first authority of a bundle

**Found by** a model that tested the clients and reports.

**Symptom.** During the replacement of an authority, `ca.crt` was saved with a UTF-8 byte order mark. The nodes logged a successful reload, and then refused the first node with a new certificate.

**Cause.** Go's PEM decoder skips a block that does not start its line, and one valid certificate suffices for a bundle.

**Fix.** Nodes and `--ca-file` remove the marks first.

**Test.** `TestByteOrderMarkHidesNoAuthority`.
