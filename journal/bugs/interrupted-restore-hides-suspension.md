# An interrupted restore did not report that it had suspended all tokens

**Found by** a model that tested the archive.

**Symptom.** After Ctrl-C, a restore under the archived cluster's key printed only `context canceled`, while the tokens of other tenants got `UNAVAILABLE`. An uninterrupted one printed the notice only at its end.

**Cause.** The command read the status after the run, with the cancelled context, and ignored the error.

**Fix.** It reads the status directly after the request that suspends the tokens. Both calls continue for 3 s after a signal. If the outcome stays unknown, it prints that the tokens may be suspended.

**Cost.** One more status request. A signal during those two calls can take 3 s to end the command.

**Test.** `TestInterruptedRestoreHasReportedTheSuspension`.
