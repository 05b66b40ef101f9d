# A stream name with an empty segment read another stream

**Found by** a model that tested the protocols of 2c5a5ba7 on real nodes.

**Symptom.** An HTTP read of `accounts//alice` returned the records of `accounts/alice`.

**Cause.** `http.ServeMux` redirected to the cleaned path, and clients follow that with their token.

**Fix.** Such a path gets `INVALID_ARGUMENT`, as for [the redirects](tokenless-redirects-saturate-processors.md). Taking the name from the uncleaned path was rejected: clients and proxies remove dot segments themselves.

**Cost.** A client that relied on the redirect must correct its URL.

**Test.** `TestStreamNameWithAnEmptyOrDotSegmentIsNotRedirected`.
