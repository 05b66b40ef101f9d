# A timeout hid the refusal that caused it

**Found by** a run of CI, in which `TestRecoverRevivesNoTokenWhoseRevocationItLoses` failed.

**Symptom.** A command with a suspended token printed only "context deadline exceeded".

**Cause.** The SDK retries such a refusal until its deadline. It reported the refusal only if the deadline fell between two attempts.

**Fix.** A call that ends as `TIMEOUT` or `UNAVAILABLE` also has the message of its last refusal. Its reason and outcome are unchanged.

**Test.** `TestTimeoutDuringARetryNamesTheEarlierRefusal`.
