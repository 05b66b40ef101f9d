# A small HTTP import without a length was refused beside slow imports

**Found by** a model that reviewed the [fix for slow imports](slow-bulk-appends-refuse-each-other.md), which caused it. It was not released.

**Symptom.** Four tenants uploaded 8 MB at 400 KB/s. An idle tenant's chunked append of 1 MB got `THROTTLED` after 10 s in 2 of 13 tries. With a `Content-Length`, none of 96 appends of 8 or 16 MB was refused.

**Cause.** A body of unknown length waited for the memory of the largest append, half of the pool, and the oldest slow imports may keep the other half.

**Fix.** After 5 s it no longer waits, and reserves what arrives.

**Rejected by reasoning.** Doubling the reservation in steps lets concurrent uploads each hold a part while they wait for more.

**Test.** `TestSmallImportOfUnknownLengthIsStoredWithoutRoomForTheLargest`.

**Cost.** Such an append still waits 5 s. One that then finds no memory is refused after 5 s instead of 10.
