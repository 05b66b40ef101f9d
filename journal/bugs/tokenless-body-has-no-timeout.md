# An HTTP body without a valid token had no timeout

**Found by** a model that tested the limits.

**Symptom.** A request with an invalid token and a stalled body got no 401, and was open after 100 s.

**Cause.** net/http discards an unread body before it responds, and only headers and authenticated bodies had a timeout.

**Fix.** The 10 s for headers cover the whole request until its token is accepted, also on the routes that need none. A reviewer found that the first version missed a request with an invalid `?timeout`.

**Test.** `TestOnlyABodyWithAValidTokenOutlastsTheHandshakeTimeout`.
