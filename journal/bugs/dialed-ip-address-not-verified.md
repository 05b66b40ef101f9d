# A peer at an IP address could show any certificate of the authority

**Found by** a model that read the earlier journal and documents.

**Symptom.** A certificate for another host passed.

**Cause.** The node verifies certificates itself, so that it can reload them, and crypto/tls reports no server name for an IP address.

**Fix.** `tlshost.BindHost` passes the dialed host to that verification, on the peer port and on the gRPC port.

**Tests.** `TestNodeVerifiesTheAddressThatItDials`, `TestHandshakeFailureNamesItsCause`.

**Cost.** A certificate must have the IP addresses of the cluster spec, as the documents always required, and now also those of `--join`.

An address that a connected peer advertises is not compared: it is dialed only while the configured one is unknown or out of date, and the peer has proved the cluster key.
