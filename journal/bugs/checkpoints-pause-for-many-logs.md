# Each checkpoint pauses a node in proportion to its logs

Three nodes on 8 cores took 20,000 appends/s of 200 bytes, on a host that was busy and had up to 13% steal time. The p99 was 28 to 38 ms with 25,000 tenants on each node.
With 100,000 it was 170 to 930 ms, and up to 0.4% of the appends were refused. The refusals were not traced.

A checkpoint encodes every group's state and copies every log of the offset index in one event: 12 ms for 25,000 logs, and 70 to 80 ms for 100,000. Each plan of maintenance copies the logs again.
With 100,000, the collector also takes a quarter of the processor time. The load report still describes a whole group in one event.

Not tried: keeping each log's encoding until it changes, or copying a log at its first change after the capture, so that a job can encode the rest.
[Many tenants](../many-tenants.md) has what was changed. `workloads/many-tenants.yaml` has 25,000 logs on each node.
