# A connection that reached the wrong node is never replaced

**Symptom.** Three nodes restart with each other's IP addresses, and their names are updated seconds later. A minute on, HTTP appends at two nodes get 503, a running tail prints nothing,
and every node reports `no_leader` and `address_unusable`. A new client works. It does not occur with a certificate for each name.

**Cause.** The SDK, which nodes also use for forwarding, identifies a connection by the dialed name, and replaces only a silent one. Peer connections check the node ID.

**Fix.** A call names its cluster and node. Any other node refuses it, and closes the connection. See [dialing](../dialing.md).

**Tests.** `TestConnectionToTheWrongNodeIsReplaced`, `TestAppendStreamLeavesTheWrongNodeOrCluster`, and Python's `test_connection_to_the_wrong_node_is_replaced`.
