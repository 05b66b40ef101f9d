# Invalid ports and a scrub period of 0 passed validation

**Found by** a model that tested the configuration.

**Symptom.** Port 99999 exited with 1 instead of 2. `scrub_period: 0s` selected 7 days, although the documented minimum is 1 s.

**Cause.** Validation checked only the form HOST:PORT, and took 0 as unset.

**Fix.** Both are usage errors, also in `--join`. A missing `tls_dir` still exits with 1, like a missing key file: the setting is valid, and the file can appear.

**Test.** `TestServeNamesInvalidSettings`.
