# One tenant's reconnections starve new connections from the same address

**Found by** a model that measured processor isolation.

**Symptom.** Behind one proxy or NAT address, 2,000 TLS connections that are opened and abandoned make another tenant's new connection time out. Open connections are not affected.

**Cause.** Handshakes share one part of the cores, and a handshake precedes the token that identifies its tenant.

**Open.** Before the handshake, two sockets from one address differ only in their arrival time, which the flood chooses. So any order serves the other tenant with at most the flood's own rate of success.
These options were considered, and none was built:

| Option | Why not |
|---|---|
| No limit on handshakes | The flood takes every core, and delays the open connections of all tenants |
| Close a socket that has waited 250 ms, so that its client retries | The flood retries as fast, and a legitimate burst of clients fails instead of waiting |
| A turn for each TLS server name, or for each address of the PROXY protocol | It works, but is a new feature that clients or proxies must use |

Give tenants that are not trusted their own source address, or limit their connections at the proxy.

**Expected to fail.** `TestHandshakeOutlastsAFloodFromItsAddress`.
