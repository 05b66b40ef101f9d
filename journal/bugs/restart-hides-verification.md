# The status hid the verification of a new archive URL

**Found by** a model that tested the operator's procedures on real processes.

**Symptom.** For 15 s after a rolling restart with a new `--archive-url`, the status had no problem. The old bucket was deleted as documented, and with it the only intact copy of a segment.

**Cause.** The verification was only a remark in the leader's `archive_lagging`, which a node omits in its first interval and below a lag of 8 intervals.

**Fix.** A node reports the problem while any of its replicas has an unverified log, or the metadata has not named its URL yet, whatever the lag and the leader.

**Cost.** Followers report it too, and each report scans their logs once the location has changed.

**Test.** `TestRestartedNodeReportsTheVerificationOfANewURL`.
