# A node closed its ports before a load balancer had seen `/readyz` fail

**Found by** a model that ran a rolling restart behind a check each second. 11 to 17 of its 150 HTTP appends per second failed at each restart. **Fixed.**

**Cause.** A node served for only 200 ms after its handoff.

**Fix.** It serves for `--shutdown-delay`, 5 s by default. The delay runs beside the handoff and has its limit, so `--shutdown-timeout` still bounds the exit. Local clusters set it to 0.
A stopping node is now visible for seconds, so its report says so, and `safe-to-stop` does not count it as a voter.

**Rejected.** A delay only after recent readiness checks. Scripts poll the same path, so the time of a stop would be hard to predict.

**Tests.** `TestStoppingNodeServesForTheShutdownDelay`, `TestStoppingNodeDoesNotCountTowardAQuorum`.

**Review.** Under load, a stopping process answered `/readyz` with 503, stored an append, made another node unsafe to stop, and closed its ports after 5.0 s. No load balancer was tried.
