# A move by `AWS_ENDPOINT_URL` was not verified

**Found by** a model that fixed [a related bug](copied-location-keeps-old-bucket-in-use.md), from reading. Real processes with two mock S3 servers confirmed it.

**Symptom.** The nodes got the server of an outdated copy in `AWS_ENDPOINT_URL`, and kept their `--archive-url`. The copy lacked an evicted segment, and no `archive_lagging` told the operator to keep the old bucket.

**Cause.** A location was identified by the text of the flag, although the environment or `~/.aws` can name the server.

**Fix.** The endpoint that the SDK has resolved is a part of the URL's hash.

**Cost.** Another name of the same server causes a verification, as it does in the URL.

**Left at first.** A DNS name, a mount or a symbolic link that leads to another copy under the same URL [was not noticed](outdated-bucket-under-same-url-loses-records.md).

**Test.** `TestEndpointFromTheEnvironmentIsPartOfTheArchiveURL`.
