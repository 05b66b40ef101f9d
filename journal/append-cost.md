# The cost of an append at 250,000 and 1,000,000 a second

This continues [polled-streams.md](polled-streams.md) and [peak-tail.md](peak-tail.md).

## A busy tail's interval

`dense.yaml --tls` with a shared token at 25,000/s, five shards and one tail client, on 6 cores of a busy machine. The figures are the profiles' samples in the tail's code and gRPC's transport, in three alternating runs.

| Interval | Nodes, µs for each record | Client, µs | The tail's p50, ms |
|---|---|---|---|
| None | 11.3, 10.3, 10.8 | 10.2, 9.8, 10.0 | 2.6, 2.4, 2.6 |
| 2 ms | 8.4, 7.6, 8.5 | 8.6, 8.2, 9.4 | 3.4, 5.6, 3.4 |
