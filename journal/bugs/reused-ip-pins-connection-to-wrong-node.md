# A connection that reached the wrong node is never replaced

**Open.** Three nodes restart with each other's IP addresses, and their names are updated seconds later. A minute on, HTTP appends at two nodes get 503, a running tail prints nothing,
and every node reports `no_leader` and `address_unusable`. A new client works. It does not occur with a certificate for each name.

**Cause.** The SDK, which nodes also use for forwarding, identifies a connection by the dialed name, and replaces only a silent one. Peer connections check the node ID.

**Not attempted.** Each connection should verify which cluster and which node answered.

**Test.** `TestConnectionToTheWrongNodeIsReplaced`, an expected failure.
