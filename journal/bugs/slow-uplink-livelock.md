# On a slow uplink, appends were resent until their timeout

**Found by** a model that tested the clients.

**Symptom.** With no fault and an uplink of 250 KB/s, a `Writer` with 250 appends of 1 KB made 33 attempts in 30 s and failed as unknown. None was acknowledged, and 206 were stored.
At 100 KB/s, one append of 60 KB failed likewise, and an upload of 2 MB was not stored in 10 minutes.

**Cause.** A node answers nothing until a whole message of up to 192 KiB has arrived, and the SDK's ping is queued behind it. After 500 ms the SDK took the node for silent,
abandoned the appends and sent the same bytes again. The probe of an upload's connection is likewise queued behind the granted chunks, and grants can be seconds apart.

**Fix.** While a message keeps arriving on a framed stream, the node sends a `Ping` every 100 ms, which the SDK counts as an echo. So does that of 77f9a9b.
While an upload's chunks keep arriving, the node repeats its grant every second. A node that receives nothing sends neither.

**Rejected.** Counting the client's completed writes as progress: the kernel or a proxy buffers a whole window. Smaller messages do not help one large append.

**Tests.** `TestFramedStreamSendsAPingWhileAMessageArrives` and `TestUploadRepeatsItsGrantWhileChunksArrive`. On three nodes, the cases above take one attempt, and 1.1, 0.6 and 20 s.

**Cost.** A clock reading for each frame and each read of a framed stream. Such a `Ping` can lower the SDK's estimate of a distant node's round trip, which can cost one attempt.

## A window that needs longer than an attempt

At 32 KB/s, a Go `Writer` with 400 appends of 1 KB still failed after 30 s: each attempt ignored the earlier one's results, and queued the window again.

An append in flight now starts its next attempt without a resend while the node has answered no later request, and has just sent results or a `Ping` that is no echo. The case then succeeds.
Python and TypeScript already kept late results and their part of the window, and now omit a queued resend once its append has a result.
The tests are `TestAppendsInTransitAreNotResentAfterTheirAttempt` and `TestOnlyAPingThatIsNoEchoShowsAnAppendInTransit`.
It costs two stores for each result. Behind an HTTP/2 proxy there are no such pings, so a message that needs longer than an attempt is still sent again, and can time out. `TestMessageThatOutlastsItsAttemptIsStoredThroughAProxy` is the expected failure.
