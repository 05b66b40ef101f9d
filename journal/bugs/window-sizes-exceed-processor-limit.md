# SETTINGS frames bypassed the processor limit

**Found by** a model that read the code of 2c5a5ba7, and then tried it on a real node.

**Symptom.** A token with 450 tails sent frames of 2,700 rising window sizes, and took 2.6 of 3 cores against a limit of 0.75.

**Cause.** grpc-go visits every stream for each rising `SETTINGS_INITIAL_WINDOW_SIZE`.

**Fix.** `directgrpc` passes on only a frame's last size, and the frame pays 100 ns for each open stream. Refusing a repeated setting was rejected, because RFC 9113 permits it.

**Cost.** None for other frames.

**Test.** `TestSettingsPassOnOneWindowSize` and `TestNewWindowSizeIsChargedForEachStream`.
