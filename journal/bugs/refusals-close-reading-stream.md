# A flood lost its connection although it read its results

**Found by** a model that reviewed streams, and traced by a second one. It needs several floods of one tenant that ignore `window_bytes`.

**Cause.** The client's HTTP/2 window update waits behind its own data, which the node does not read while the tenant has no memory. The node's limit of 250 ms for unsent refusals then closes the connection.

**Change.** The API's page says so. The behavior is the limit at work, and only affects that client.
