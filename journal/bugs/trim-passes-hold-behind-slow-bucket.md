# A trim that waited for the bucket deleted records after a hold

**Found by** a model that tested the archive. With 2 s for each GET, a trim succeeded 3.5 s after a hold had returned.

It has the cause, the fix and the tests of [the trim that waits for an election](trim-overtakes-hold.md).
