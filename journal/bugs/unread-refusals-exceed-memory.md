# Refusals of connections without a token exceed their memory

**Found by** a model that tested the [direct path](../direct-path.md).

**Symptom.** 1,000 connections each sent 3,000 calls without a token, read nothing, and disconnected. At `--memory-limit 512MiB`, the peak RSS was 469 to 730 MiB in three runs.

**Causes.**

1. A closed connection waits for no processor time. Each still had 1,400 calls in its read buffer, and gRPC refused them all at once: 4.6 GB of allocations within seconds.
2. grpc-go stops reading only at 10,000 unsent refusals or acknowledgements. Only an experimental environment variable changes that.
3. A header list of 16 KiB in small fields is decoded twice. Four such calls on each of 1,000 connections reached 303 MiB.

**Fixed.** The first: `streamTable` passes on no frame of a closed connection. In one pair of runs each, the peak fell from 469 to 203 MiB, and with 4,000 connections from 405 to 265.
The test is `TestBufferedFramesOfAClosedConnectionAreNotRead`.

**Open.** The other two. The queue grows at the paced rate of refusals, once the socket's buffers are full. Reading nothing while a write blocks would bound it.
But a write can wait for a `WINDOW_UPDATE`, which only a read delivers, so that needs a timeout, and was not built.

**Expected to fail.** `TestUnreadRefusalsFitTheMemoryOfAConnection`.
