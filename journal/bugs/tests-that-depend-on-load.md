# Three tests failed only on a loaded machine

**Found by** CI runs beside other work. The product was right in each case, and no assertion has changed.

| Test | Cause | Fix |
|---|---|---|
| `TestFailedCallsOnAnUnreadSocketStayReserved` | The node's writer had not yet blocked, so its first write held the calls' trailers | The test waits for that write |
| `TestThrottledTenantIsRefusedOffTheLoopButFindsItsStoredKeys` | A refusal is [repeated for only 250 ms](lifted-limit-still-throttles.md), and the test took longer | It sets that time to an hour |
| `TestReadAndTailSelectOffsets` | A last line without a newline [waits for a signal](interrupt-stores-partial-line.md), and became an append of its own | Its input ends in a newline |
