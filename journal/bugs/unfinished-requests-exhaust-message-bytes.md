# A size prefix reserved megabytes for ever

**Found by** a model that tested the guards.

**Symptom.** Three calls of 5 bytes each held all of `message_bytes`, even after their tokens were revoked.

**Cause.** A request reserved up to 6.4 MiB from its declared size, and then waited without a timeout.

**Fix.** A `requestReceiver` reserves 16 KiB at a time, and the memory for decoding only at the end. The sweep ends a request after a minute without a piece, or when its token ends. An upload's header is reserved too, and a chunk needs its grant before it is allocated.

**Tests.** `TestUnfinishedRequestReservesWhatHasArrivedUntilItsTimeout`, `TestHealthWatchesOfAnOperatorAreCounted`.

**Cost.** One more copy of each unary or HTTP request.
