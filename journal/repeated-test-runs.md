# Repeated test runs

CI had refused three changes, each for a different intermittent test. A model then repeated the tests for two hours on 8 cores, half of them shared.
Each test's number of runs was inversely proportional to the square root of its cost, with `GOMAXPROCS` from 1 to 32, shuffled, and with 2 to 15 runnable threads for each core.

There were three builds: plain, `-race -short`, and one whose Go runtime randomizes its run queues and sleeps for up to 40 ms when it starts or wakes a goroutine.
The third found nothing. It also missed the known leftover dial in 2,000 runs, so its clean runs are weak evidence. The race detector on a busy machine found the most.

## Runs

The counts add the three builds and five successive commits. A whole run has all tests of one package in one process.

| Packages | Tests | Runs | Least for a test | Median | Whole runs |
|---|---|---|---|---|---|
| `client` | 91 | 47,737 | 34 | 410 | 25 |
| `internal/sdk/...` | 60 | 51,451 | 73 | 451 | 614 |
| `internal/server/...` | 403 | 358,415 | 23 | 514 | 979 |
| `internal/platform/...` | 52 | 77,663 | 73 | 1,591 | 2,990 |
| `internal/engine/peers/...` | 56 | 28,443 | 8 | 161 | 129 |
| `internal/daemon` | 7 | 10,471 | 301 | 1,974 | 199 |
| `internal/tools/...`, without the simulator | 65 | 49,998 | 29 | 683 | 430 |
| `internal/wire/...` | 4 | 6,724 | 517 | 1,635 | 346 |
| `examples/...` | 1 | 8 | 8 | 8 | 50 |
| `cmd/fairlog` | 191 | 13,093 | 10 | 24 | 2 |
| `internal/storage/...` | 317 | 44,497 | 1 | 2 | 97 |
| `internal/lifecycle/...` | 70 | 2,150 | 1 | 30 | 0 |
| The rest of `internal/engine` | 365 | 10,795 | 1 | 31 | 0 |

| Other checks | Runs |
|---|---|
| Python's tests, in three environments | 69 |
| TypeScript's tests, with two versions of Node.js | 56 |
| The scenarios, the checked history and the planted defect, each with both drivers | 56, 18 and 82 |
| The upgrades, `s3`, `prometheus`, `browser` and `examples/run` | 9, 9, 9, 28 and 8 |

## Determinism

The last three rows of the first table mostly run on simulated time, so they were compared instead of repeated.

- The simulator's 601 tests ran twice, shuffled and with different `GOMAXPROCS`. All 1,479 simulations had equal fingerprints.
- The other packages ran twice with counted coverage. In `admission`, only the test of `DivideGrant` differed, which draws its seed. Five others differed in at most three blocks, such as the comparisons of a sort. `wal` has goroutines, and had 4,973 runs.
- `ioscheduler` drew its seed, and now has a fixed one. A search found no fixed port and no dependence on the date.
- A node's default number of shards follows its cores: 7 in a cluster of three on 32 cores, and 1 on 8. So most of these runs set `GOMAXPROCS=11`.

## Findings

| Finding | Result |
|---|---|
| Two defects of the product | Fixed: [a hedged lookup](bugs/hedged-lookup-takes-foreign-refusal.md), and [a leftover dial](bugs/frames-dropped-for-a-leftover-dial.md) |
| Eight tests or checks that depended on timing | [Changed](replaced-tests.md#rare-failures-in-repeated-runs) |
| Node.js 20 applies `--test-timeout` to a whole file. After that timeout, the file's cluster was orphaned, and the runner waited for its stderr for ever | The cluster now ends at SIGTERM |
| `TestFoundPortsAreNotFoundAgain` with `-count 40` | Unchanged: each run keeps 500 sockets, and 40 runs reach the descriptor limit |

## What is left

These failed only while they had under one core, by their own reports or their duration. They are unchanged, and their later runs passed.

| Test | Failures |
|---|---|
| `TestCheckPassesWithPolledSDKStreams` and `TestBenchVerifiesUnaryCallsAcrossALeaderChange`, with the race detector | 2 each |
| `TestSearchesOfOtherClientsDoNotBlockASearch`, with the race detector and the 65 clients of 32 processors | 4 in one process |
| TypeScript's checked history, its `cluster.test.js`, and Python's largest append | 1 each |

`.ci/run` used to run such tests beside minutes of compilation and simulation on every core. It now runs those under `nice`. The effect of that has not been measured.

Nothing failed in the last hour. But the slowest tests of `cmd/fairlog` have only 10 to 25 runs each, so a failure of one run in 50 would probably have been missed there.

## A second round, for the tests after 53940893

A model read each new or changed test outside the models of disks, and repeated it for 45 minutes on 3 to 7 busy cores. "Pauses" are stops of one process for up to 600 ms.

| Tests | Runs of each | Conditions |
|---|---|---|
| New ones of `internal/server` | 57 to 1,000, and 41 to 1,000 with the race detector | Those with real time under pauses. `TestFramesBetweenValidRequests…` with `GOMAXPROCS` of 1, 2 and 32 |
| New ones of `client`, `internal/sdk`, `internal/platform` and `internal/engine/peers` | 160 to 509. Most ran as often with the race detector | `-cpu 1,4`, or pauses |
| The new scenarios of all SDKs | At least 213 with Go, 71 with Python and 65 with TypeScript | Pauses, or busy loops |
| Python's new tests | 75 to 150, in three environments | Pauses |
| TypeScript's `channel` and `consumers` | 37 | Pauses |
| The whole suites of Python and TypeScript | 16 and 6 | Pauses of up to 400 ms |
| `cmd/fairlog` | 2 or more, and about 30 of the new test | Pauses |

One run failed: an election left the outcome of `tenant create` unknown in the setup of a TypeScript test. [The helpers now repeat it.](replaced-tests.md#a-tenants-creation-in-the-sdks-tests)
Other commands of those tests, such as `token create`, and those of the Go tests still have one attempt.

Tests on simulated time were compared instead. All 1,541 simulations had equal fingerprints in two shuffled runs of cd8ea116, and the new tests of `admission` and `ioscheduler` had equal counted coverage in three.

`go test ./...` of be277549 passed on 2 cores in 15 minutes. The longest packages were `internal/tools/sim` with 385 s of its 600, `cmd/fairlog` with 243 s and `admission` with 204 s.
The simulator's tests took 751 s of processor time in separate processes, and the new or changed ones 90 s of that. None was made cheaper.
