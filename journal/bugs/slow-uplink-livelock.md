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
It costs two stores for each result.

## A stall of a slow uplink

The script for the case above failed once on overloaded processors. One injected stall of 0.8 s had the same effect: the SDK marked the leader down, and sent the window to both followers, whose copies then shared the uplink with the first one.
Three runs took 36 s, took 93 s, and failed with 205 of 400 appends.

While the node has reported a message's arrival and has sent no results since, a probe now waits four times `SilenceTimeout`. Six runs with such a stall at different times then took 15 s each, and sent nothing twice.
The test is `TestProbeWaitsLongerBehindAnIncompleteMessage`.

A node that goes silent during a message of over 100 ms is thus marked down after 2.25 s instead of 0.5 s, unless a replica names its successor in the first 0.5 s. A stall of over 2 s, or one directly after results, still causes the copies.

## Behind an HTTP/2 proxy

A gRPC stream has no such pings, and the Go SDK's probe waits behind the message on the same connection. So it still took the node for silent.

**Fix.** With the metadata `fairlog-report-progress: 1`, a node sends an empty `AppendResultBatch` at most every 100 ms while a message keeps arriving. The Go SDK then marks the node up,
permits 5 s of silence until a call has been faster, and continues the attempt without a resend. Python and TypeScript stored the first, third and last case below without it.

A `Writer` through HAProxy 2.6 and a throttled relay, with the time and the sent bytes as a multiple of the records, in one run each:

| Uplink, KB/s | Appends | Before | After |
|---|---|---|---|
| 100 | 10 of 60 KB | 19.6 s, 3.0. In another run 9.2 s, 1.4 | 6.5 s, 1.0 |
| 20 | 400 of 1 KB | Unknown after 30 s | 45.7 s, 2.3 |
| 32 | 400 of 1 KB | Unknown after 30 s. In another run 73 s, 5.7 | 28.9 s, 2.2 |
| 12 | 1 of 60 KB | Unknown after 30 s | 18.4 s, 3.6 |
| 8 | 2 of 60 KB | Unknown after 30 s | Unknown after 30 s |

**Failed attempt.** The reports alone. HAProxy passes on whole frames of 16 KiB, so at 32 KB/s they were 530 ms apart, which still counted as silence.

**Tests.** `TestMessageWithReportedProgressIsNotResentAfterItsAttempt`, `TestGRPCStreamReportsProgressOnlyOnRequest` and `TestProgressIsReportedOnlyForAnIncompleteMessage`.

**Cost.** A node reads such a stream in parts of 4 KiB. A node that fails during a slow message is noticed after 5 s.

**Open.** Below about 32 KB/s, the first frame needs longer than `SilenceTimeout`, and the node knows nothing until then. So the SDK sends its first window again, and ignores the results of the first copy.
A fix would keep those results, as Python and TypeScript do. `TestMessageThatOutlastsItsAttemptIsStoredThroughAProxy` is the expected failure.
