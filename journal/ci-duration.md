# The duration of CI

`.ci/run` took 15 to 16 minutes on 32 cores, with a limit of 20, and `go test ./...` needed `-timeout 30m`.
`go test -json` showed three causes. All figures below come from a machine that other work kept at a load of 45 to 145, so they are upper bounds, and each is one run.

| Cause | Change | Before | After |
|---|---|---|---|
| About 150 tests of `cmd/fairlog` ran one after another, most of them waiting for elections and intervals. The fixture's `t.Setenv`, which `TestMain` had made redundant, forbade `t.Parallel` | They run in parallel, two for each core and at most six | 540 to 565 s on 32 cores, 725 s on 2 shared cores | 147 s on 10 shared cores, 221 s on 2 |
| The same under `-race -short` | The same, and a node no longer sleeps for 1 s at its exit | 855 to 920 s on 32 cores | 198 to 354 s on 10 to 12 shared cores |
| The same in `scripts/test-upgrade` | The same | 153 s | 80 s |
| The simulator's scripts are bound by the processor, and ran a second time under the race detector, which has little to find where one goroutine runs at a time | Only three seeds run under it | 564 to 720 s on 32 cores | 60 s, and 42 s of processor time with the build |
| The key index's tests ran one after another under `-race` | Its 13 longest run in parallel. With only 11 of them, it still took 257 s | 252 s on 32 cores | 110 s on 12 shared cores |
| The simulator's tests collected garbage all the time | `gctuner` in their `TestMain` | 228 s and 6.9 GB with `GOMAXPROCS=2` | 193 s and 5.2 GB, in a simultaneous run |

`GOGC=400` saved 20% on a subset of the simulator's tests, but doubled its memory. The profile has no other large item: copies into the simulated disks take 10%.

The limit of six tests is a choice, not a measured optimum: Go's default would start 32 clusters on one disk, in each of three checks that run together.

## Tests that depended on timing

The packages with real sockets or processes ran four to eight times under `-race -short` at that load, and the whole suite once on 2 shared cores.
`TestBenchMergesShardsOfARunningCluster` and `TestRecoverRebuildsGroupsAfterTwoLostDisks` failed once each. Both causes were in the tests, and [replaced-tests.md](replaced-tests.md#a-shorter-ci-and-tests-that-a-busy-machine-made-fail) has the changes.
Python's `test_connection_to_the_wrong_node_is_replaced` had failed once, and 12 runs did not repeat that. Its limit of 700 ms for the first answer is the cause by reading only.

A wrong step: the two S3 tests of `cmd/fairlog` became parallel too, but `s3server.Start` calls `t.Setenv`. They are serial again.
