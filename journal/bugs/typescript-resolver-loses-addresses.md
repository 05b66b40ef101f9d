# The TypeScript resolver tried one address, and kept every socket

**Found by** a model that tested [the limit of connection attempts](connection-to-reset-host-hangs-forever.md) on real nodes, before its release.

**Symptom.** An endpoint's name had two addresses, and the first accepted connections without an answer. An append failed after 35 s, where 2c5a5ba7 stored it in 0.7 s.
While a node refused connections, Node.js printed a `MaxListenersExceededWarning`, and a channel kept the socket of each dial.

**Cause.** The resolver left the name to `net.connect`, which takes the first TCP handshake. All dials of a channel shared one signal, from which Node.js never removes a dial's listener.

**Fix.** The resolver wraps that of grpc-js, which tries the next address after 250 ms. Each dial gets its own signal, which the channel references weakly.

**Test.** "a client passes a silent address of its endpoint's name" and "a channel does not keep the sockets of its failed dials". Unanswered SYNs, IPv6, TLS and changing or missing names passed on real nodes.

**Cost.** A name lookup that is running outlasts `close`, as in 2c5a5ba7.
