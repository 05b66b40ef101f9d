# Which tests fail without their fix

Several fixes after c141ecf had tests that nobody had seen fail. A model that had written none of them undid each part of each fix with `go test -overlay`.
The verdicts are model-labelled. Each added test fails under the mutation in its row.

| Fix | The existing tests detected | They missed | Added |
|---|---|---|---|
| [Settings](bugs/misread-settings.md) | Truncated fractions, fractions of a byte, spaces in lists and variables, a rate without units, a repeated `--tenant` | | |
| [cgroup limits](bugs/cgroup-limits-misread.md) | An unread `memory.high`, a rounded quota in the reader or the limiter, the thread count, the minimum | A `memory.high` that is read but unused | `TestAvailableMemoryBelowTheMinimumIsRefused` now passes it in |
| [The shutdown delay](bugs/shutdown-precedes-readiness-check.md) | No delay, an unbounded one, a stopping node that counts for a quorum | | |
| [Revocations](bugs/revocation-omits-unreached-node.md) | An omitted node, an unsaved revocation, exit code 0 | | |
| [Reservations](bugs/reservation-takes-all-guarantees.md) | No unreserved quarter at all | None in a drain, an added node or a lower `point_capacity`; no `overbooked` problem | `reservable_rate_test.go`, `TestStatusWarnsOfReservationsAboveTheReservableRate` |
| [`lost+found`](bugs/moved-directory-is-not-synced.md) | A sync that visits it | A start or `init` that refuses it; a sync of foreign files | `TestStartIgnoresInaccessibleForeignFiles` |
| The sync of a `file://` bucket | No sync at the announcement, or after the operator's copy of the handover | None by the copying node; a `Sync` that does nothing | A line in `TestMoveWaitsWhileTheOldBucketIsReadOnly`, `TestSyncOfADirectoryBucketVisitsEveryCopiedObject` |
| [S3 versions](bugs/erase-time-ignores-versions.md), without an S3 server | An ignored parameter, the versioning status, the null ID, an incomplete listing | Only the first page; no start key, version marker or delete time across pages; no lock | `TestS3ListsVersionsAcrossPagesAndNamesTheirLock` |
| [The proxy](bugs/proxy-variable-breaks-forwarding.md) | No `WithNoProxy`. The server has no other gRPC client | | |
| `localcluster.Pause` | It had no test | No wait | `TestPauseReturnsOnceNoThreadOfTheNodeRuns` |

No test shows that the server passes the real cgroup's quota to its limiter, or that `SyncContent` reaches a real disk.

## Tests that changed between c141ecf and 97e72d84

The same model compared each test and test helper with its successor, without the renamed identifiers, and read each deleted test's row in [replaced-tests.md](replaced-tests.md).

| Tests | Verdict |
|---|---|
| `TestRollingUpgradeUnderLoad` | **Looser:** it deleted each tenant that the mixed releases had created and updated, so the final checksums covered none of them. It now keeps one at each step, with its weight and hold |
| The tests that were deleted with the live nodes and clients of cd4b575 and 77f9a9b | Rightly removed. But [the old file copy](bugs/file-copy-replays-snapshot-without-data.md) is a known issue without a test |
| `TestTailsThatNeverReadHoldBoundedMemory`; the limiter, continuity mark and remaining clearance tests | As strict: only names and fixtures changed |
| The SDK's page test, the shutdown timeout's test, the cluster view's tests, `TestCanceledWatchIsNotNotified` | As strict or stricter |
| `TestHeartbeatOfFormatVersion1RevealsAnOldDisk`, `TestVerdictAfterARestart`, `TestScreenMarksOnlyKeysThatNoRunHolds`, `FuzzDecodeFence`, `TestLookupsSpanManyFencePages` | Renamed |
