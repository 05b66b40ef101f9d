# An invalid record of a URL change caused endless announcements

**Found by** a model that reviewed the fix of late records, with a hand-written object. It was not released.

**Symptom.** With an object in `url-changes/` whose counter was 2^63, the metadata leader announced a new location every four archive intervals.

**Cause.** The counter cannot be raised that far, so the record stayed later than every location.

**Fix.** Such a name is ignored, like one that does not parse.

**Test.** `TestChangeWithACounterThatNoClusterReachesIsIgnored`.
