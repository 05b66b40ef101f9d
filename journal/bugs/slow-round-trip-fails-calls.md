# At a round trip of 300 ms, no bulk append was ever stored

Found by a model that tested the clients.

**Cause.** A probe had 250 ms. Each failed probe abandoned the upload, and the longer probe that then found the node up taught the client nothing.

**Fix.** When a node is marked up, the client measures its round trip with a second request, and allows it ten of them. Any faster call lowers that estimate again.

**Rejected.** The first probe's own time includes the wait for a restarting node, and would delay the next failover by seconds.

**Above 1 s.** The probe of a node that was down had a fixed second, so such a node stayed down. It now lasts until the next reconnection, which backs off to 10 s.

**Tests.** `TestUploadSucceedsAtARoundTripAboveHalfOfSilenceTimeout`, `TestAppendsSucceedAtARoundTripAboveOneSecond`.

**Cost.** A client still abandons one attempt at each distant node.

**What went wrong next.** A model that tested this fix found that a client which only tails kept an estimate of 3 s for good, and then took 8 to 16 s to leave a silent leader. A node with a raised timeout is now probed while it is in use. `TestRoundTripOfANodeThatKeepsDeliveringIsMeasuredAgain`.
At 1.2 s, a client's first bulk append takes about 15 s, so the test allows a minute where the expected failure had 10 s. Without the fix it fails after that minute too.
