# A forwarded bulk append got a false TIMEOUT after its leader had stopped

Found by a model that tested the clients: HTTP 408 after 2.4 s of a 15 s deadline.

**Cause.** A call's last attempt stayed at a node that was down, even an upload that had sent nothing. The client then replaced the connection, and took gRPC's `Canceled` for a timeout.

**Fix.** An upload that has not sent its last chunk leaves a node that is down, within its attempt. `Canceled` without a canceled context is a lost connection.

**Test.** `TestUnsentUploadFollowsANewLeaderInItsLastAttempt`.

**Cost.** None.
