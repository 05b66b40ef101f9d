# A large append was never uploaded while its tenant resolved keys

**Found by** a model that reviewed the memory budget of large appends. No release had the bug.

**How it showed.** A tenant resolved a key every 200 ms, and appended 12 MiB under `--memory-limit 1GiB`. After 45 s, a restore lacked that append and all later ones, and the lag was 46 s.

**Cause.** An object with any content ended before an append that did not fit. A segment starts with the log's new fences, so each one had only those.

**Fix.** Only earlier appends of the log end the object. The upload's reservation already counted the keys.

**Cost.** Such an object exceeds its limit by the keys too.

**Test.** `TestOversizedAppendIsUploadedBesideNewFences`.
