# Frames without a token delayed health checks

**Found by** a model that tested the guards.

**Symptom.** Beside 800 connections that sent empty frames, `/healthz` took 14.5 s.

**Cause.** Those frames and the routes without a token waited in one queue, in which each read cost 18 ms.

**Fix.** Frames before a token have their own account. Each refused call pays for 16 more frames, so a client with an expired token stays out of that queue.

**Tests.** `TestFramesWithoutATokenDoNotDelayHealthChecks`.

**Cost.** Clients without a token can take one more part of the cores.
