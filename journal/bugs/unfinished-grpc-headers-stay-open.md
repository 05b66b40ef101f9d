# Headers exceeded their limits of 10 s and 16 KiB

**Found by** a model that tested the reports and limits.

**Symptom.** A connection with unfinished gRPC headers stayed open for 60 s, and 20,400 bytes of HTTP headers were accepted.

**Cause.** gRPC's timeout ends with the first SETTINGS frame, so only its keepalive closed the connection. net/http adds 4,096 bytes to `MaxHeaderBytes`.

**Fix.** The sweep closes a connection without a valid token whose headers are unfinished after 10 s, and the HTTP limit allows for the addition. A connection that already has a token keeps only the keepalive: it counts toward its tenant's `connections`, and the node itself can delay its reads.

**Cost.** HTTP headers of 16 to 20 KiB get status 431.

**Test.** `TestUnfinishedGRPCHeadersEndAtTheHandshakeTimeout`, `TestHTTPHeadersAreLimitedToMaxHeaderBytes`.
