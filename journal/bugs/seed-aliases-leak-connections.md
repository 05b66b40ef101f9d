# Two seeds of one peer leaked connections while another node was down

**Found by** a model that reviewed the dialing of seeds beside a missing peer.

**Symptom.** `--join` had two names for one running node, neither of them its advertised address. While any other node was down, the node opened one or two connections a second and kept them.

**Cause.** A peer remembered only the last seed that had reached it, so the two names took turns as the one to dial.

**Fix.** It remembers all of them. No cost.

**Test.** `TestSeedsOfOneConnectedPeerAreNotDialedAgain`.
