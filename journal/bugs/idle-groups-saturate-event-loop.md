# 1,024 groups and 30,000 tenants saturated an idle node

**Found by** a model that tested the resource limits. An idle node used about one core, and a lone writer's median was over 400 ms.

**Cause.** Once a second, each led group scanned all logs of the node for the size of the largest ones.

**Fix.** The groups share one scan in each second.

**Cost.** The size from which a log counts as large can be a second older.

**Test.** `TestLedGroupsShareOneScanOfTheLogsInEachSecond`.
