# Catch-up readers beside a refill miss the payers' latency

**Found by** a model that ran `other-neighbors.yaml` at a quarter of its size: 3 nodes and the generator on 8 cores, 25,000 payments/s, 20 s, one run each at bc529491.

| Variant | The payments' p99, ms | Their worst tenant | Their worst 5 s |
|---|---|---|---|
| `tiny-appends`, at 184,000/s | 10.6 | 15.0 | 11.1 |
| `retry-storm`, without the kill of a zone | 14.3 | **22.3** | 15.7 |
| `catch-up-readers`, at 835 MB/s | **23.3** | **38.4** | **28.8** |

No payment was refused. Before the readers started, the p99 was 8.3 ms. It stayed at 22 to 24 after the refill had ended.

**Open.** The cause was not traced. The nodes used 4.4 of the cores on average, so they may have been saturated while the readers ran. There is no expected-failure test; the workload's own expectations fail.
