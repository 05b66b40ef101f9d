# Peer frames were dropped without a dial

**Found by** a model that repeated `TestClosedPeerIsReportedAndRedialed`, which failed in 1 of 66 runs with the race detector.

**Symptom.** The first frames to a restarted peer were lost, and the link then waited 50 ms. The layers above repeat their messages, so that only cost time.

**Cause.** A writer's wait ends as soon as a connection is attached, which can be before its dial has ended. If that connection closed, the next wait joined the old dial, and took its end for a failure.
This was found by reading, and the new test forces that order with a blocked name lookup.

**Fix.** Frames are dropped only after a dial that their own wait has started.

**Test.** `TestFrameIsNotDroppedForADialThatPrecedesTheLastConnection`.

**Cost.** Frames to a peer that is down can wait for two dials, once.
