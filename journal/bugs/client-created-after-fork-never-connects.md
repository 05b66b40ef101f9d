# A Python client that was created after a fork never connected

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** The parent had used and closed a client. The workers of a `multiprocessing.Pool` then timed out on a healthy cluster, and with grpcio 1.62.2 the parent died of SIGSEGV.

**Cause.** grpc.aio has one polling thread for as long as any channel or call object exists, even a closed one. The SDK kept its closed channels, so the child inherited the poller's descriptors without its thread.

**Fix.** `close` drops the channels. gRPC then stops in the background, so a fork within 5 s waits until its threads have ended, and collects garbage, because finished calls can be in reference cycles. If the poller still runs, creating or using a client in the child raises a `RuntimeError` with the remedy, before it touches the parent's descriptors. gRPC offers no way to restart the poller.
An `AsyncClient` that is used on a second event loop raises likewise.

**Wrong guess.** Dropping the channels passed on an idle machine. Beside six busy loops, 4 of 6 runs forked during gRPC's shutdown, and the child hung or failed an assertion. With the wait, 88 of 88 passed.

**Test.** `test_client_after_a_fork_works_or_names_the_remedy`, on three versions of grpcio, and `test_async_client_refuses_a_second_event_loop`.

**Cost.** A fork just after `close` waits for some 30 ms, or up to 5 s if other code keeps gRPC running. The threads are recognized by their names, and the native ones only on Linux.

## Blocking channels and frozen objects

A second model found two more cases. With an open blocking channel in the parent, as for the generated stubs, the child hung or aborted, whatever `GRPC_ENABLE_FORK_SUPPORT` was. The child now raises if gRPC's native threads ran at the fork.
After `gc.freeze()`, which servers call before they fork, the cycles were never collected: each fork took 5 s, and the child raised. The collection now includes frozen objects. The same test covers both.
