# At a round trip of 300 ms, no bulk append was ever stored

Found by a model that tested the clients.

**Cause.** A probe had 250 ms. Each failed probe abandoned the upload, and the longer probe that then found the node up taught the client nothing.

**Fix.** When a node is marked up, the client measures its round trip with a second request, and allows it ten of them. Any faster call lowers that estimate again.

**Rejected.** The first probe's own time includes the wait for a restarting node, and would delay the next failover by seconds.

**Limit.** Above a round trip of 1 s, a node that is down stays down unless `SilenceTimeout` is raised.

**Test.** `TestUploadSucceedsAtARoundTripAboveHalfOfSilenceTimeout`.

**Cost.** A client still abandons one attempt at each distant node.

**Expected to fail.** `TestUploadSucceedsAtARoundTripAboveOneSecond`.
