# `HTTPS_PROXY` captured the nodes' calls to each other

**Symptom.** With a proxy for the bucket that refuses internal hosts, 8 of 12 HTTP appends got 503, and the status showed two running nodes as down.

**Cause.** grpc-go follows the proxy variables, unlike the dialers of peer connections and append streams.

**Fix.** A node's client has `grpc.WithNoProxy`. Other clients still follow the variables, since a user may need a proxy to reach the cluster.

**Test.** `TestNodesCallEachOtherWithoutTheProxy`.
