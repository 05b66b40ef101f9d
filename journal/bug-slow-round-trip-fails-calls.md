# At a round trip of 300 ms, no bulk append was ever stored

Found by a model that tested the clients.

**Cause.** A probe had 250 ms. Each failed probe abandoned the upload, and the longer probe that then found the node up taught the client nothing.

**Fix.** When a node is marked up, the client measures its round trip with a second request, and allows it ten of them. Any faster call lowers that estimate again.

**Rejected.** The first probe's own time includes the wait for a restarting node, and would delay the next failover by seconds.

**Above 1 s.** The probe of a node that was down had a fixed second, so such a node stayed down. It now lasts until the next reconnection, which backs off to 10 s.

**Tests.** `TestUploadSucceedsAtARoundTripAboveHalfOfSilenceTimeout`, `TestAppendsSucceedAtARoundTripAboveOneSecond`.

**Cost.** A client still abandons one attempt at each distant node.
