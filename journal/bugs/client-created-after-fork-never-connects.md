# A Python client that was created after a fork never connected

**Found by** a model that tested the SDKs on real nodes.

**Symptom.** The parent had used and closed a client. The workers of a `multiprocessing.Pool` then timed out on a healthy cluster, and with grpcio 1.62.2 the parent died of SIGSEGV.

**Cause.** grpc.aio has one polling thread for as long as any channel or call object exists, even a closed one. The SDK kept its closed channels, so the child inherited the poller's descriptors without its thread.

**Fix.** `close` drops the channels. If the poller still runs at a fork, the SDK collects garbage, because finished calls can be in reference cycles. If it runs even then, creating or using a client in the child raises a `RuntimeError` with the remedy, before it touches the parent's descriptors. gRPC offers no way to restart the poller.
An `AsyncClient` that is used on a second event loop raises likewise.

**Test.** `test_client_after_a_fork_works_or_names_the_remedy`, on three versions of grpcio, and `test_async_client_refuses_a_second_event_loop`.

**Cost.** One garbage collection in each fork of a process with an open channel. The poller is recognized by the name of its thread, which the test pins.
