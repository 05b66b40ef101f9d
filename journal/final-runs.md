# The final runs of format version 4

[docs/performance.md](../docs/performance.md) has the figures. Each of three series ran on a new virtual machine with 32 AMD EPYC vCPUs. No run was left out, and none was repeated after a failure but `isolation --variant small-records`, whose two runs are both listed.

| Commit | Runs |
|---|---|
| 5fff841c | `production`, `flood-alternating` and `peak` against c141ecf; `flood-alternating` without admission and with declared limits; the shortened `live-tail`. On 6 cores of a busy machine: `refill-many-tenants`, and `streams` at 15,000/s |
| 22e7ebd0 | `dense` and `hollowmere-modelled` against c141ecf; the comparison; the SDKs, saturated `streams` and `live-tail`, at the same time on separate cores. On 6 cores of a busy machine: the variants of `isolation` that are marked † |
| 20b382ba | All other rows, and the fourth run of `flood-alternating`. Four variants of `isolation` ran at once on 8 cores each; `capacity` and `cpu-overload` ran on 16 cores beside `unary`. The variant `depth-1`, marked †, ran 31d8630f, which has the same code |

Between the first two commits, aec4ee94 changed admission on throttled disks. Python's runs on another machine used cc36cad0, at a load average of 55 to 94 on its other cores.

## The comparison

```yaml
name: comparison
seed: 1
duration: 15s
warmup: 5s
cluster: {nodes: 12, zones: 3, groups: 64, retention_age: 10s}
populations:
  - {name: payments, tenants: 2700, rate: 300000, skew: {zipf: 0.6}, record_bytes: {median: 1000, sigma: 0.2}, in_share: true}
  - {name: imports, tenants: 300, class: bulk, rate: 54, record_bytes: 8192, records_per_append: 1024}
faults:
  - {at: 0s, duration: 15s, kind: fsync_delay, delay: 150ms, target: "zone:a"}
expect: {p99: 20ms, worst_tenant_p99: 20ms}
```

The baseline ran with `--send-interval 100us`, today's default. Dragonboat had 3 s of warmup, and the roofline 2 s.

## What the runs leave open

- **Steal time hit the end of the second and third series,** with 24 to 47%. That includes the third runs of `hollowmere-modelled` and of the comparison, whose partners with the older builds ran before it began, so those pairs compare nothing.
  It also includes the only runs of `many-tenants` and `other-neighbors`. Whether they pass on a quiet host is not known.
- **The degraded disk** had a p99 of 159 ms, with 3.2% of the payments over 20 ms. The median pair had 7.1, so the miss is in a minority of the periods. It was not traced; [a known bug](bugs/established-shares-keep-a-degraded-disk-full.md) may be the cause.
- **One node reached 2.0 GiB** in one run of `hollowmere-modelled`, against 0.6 in the other five of both builds. So did one in `unary --variant http`. Neither was traced.
- **Python's concurrent callers** took 71 to 80 µs for an append, against 43 to 66 in earlier runs on another machine. The two were not run alternately.
- **`peak`** varied from a p99 of 48 ms to refusals on one host with under 1% steal time. Its slowest appends waited in the client in the two worse runs.

## The main job with format version 5

`hollowmere-modelled.yaml` on tmpfs, alternating with 2c5a5ba7. Every run verified its answers, and refused nothing.

| Commit | p99 | Worst tenant | 2c5a5ba7's p99 | Its worst tenant | Steal time |
|---|---|---|---|---|---|
| 7e095cbe | 16.3, 15.3, 15.3 | 17.9, 16.5, 16.6 | 15.6, 15.9, 19.1 | 17.0, 17.4, **20.5** | 8% in the run that missed |
| 2a50cb7a | 18.6, 14.4, 14.1 | **20.2**, 16.0, 15.3 | 14.8, 15.2, 14.6 | 16.5, 16.9, 16.1 | Up to 16% in the run that missed |

Both series took about 2% more CPU time than 2c5a5ba7. The runs of format version 4 had 14.0, 14.0 and, at 44% steal time, 238, against 16.1, 14.5 and 14.0 for c141ecf.
