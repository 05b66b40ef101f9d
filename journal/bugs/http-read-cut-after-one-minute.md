# A slow HTTP client could never read a large append

**Found by** a model that tested the clients.

**Symptom.** At 200 KB/s, the page of a 16 MiB append was cut after 60 s.

**Cause.** One deadline covered the whole response, and one the whole request body.

**Fix.** Each piece has a minute. A request has 10 minutes in all, and then gets `TIMEOUT`.

**Tests.** `TestEachPieceOfAnHTTPPageHasItsOwnSendTimeout`, `TestRequestThatMakesProgressOutlastsTheReceiveTimeout`.

**Cost.** A slow client holds memory for longer, until others need it.
