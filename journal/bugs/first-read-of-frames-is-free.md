# The frames of a connection's first read were free

**Found by** `neighbor http2-settings`, in its first run since the [direct path](../direct-path.md).

**Symptom.** 2,000 plaintext connections each sent a token and then empty `SETTINGS` frames. The leader spent 6.4 s of 8 on them, against 0.8 s with c141ecf, and its peak RSS was 850 MiB against 261.
The payer's worst p99 was 4.8 s against 27 ms, on busy cores.

**Cause.** A read before the first token is charged to nobody, however many frames follow the token, and 32 KiB have 3,640. c141ecf has the same gap.
There such a frame takes about 1 µs. With two framers and the [markers](unread-refusals-exceed-memory.md) it takes about 2.6, and three times as many were read.

**Fix.** Such a read has at most 2 KiB, as every read has with TLS. The test is `TestFramesThatArriveWithTheFirstTokenAreCharged`.
