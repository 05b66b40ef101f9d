# The WAL cache's freed pages awaited a collection

**Found by** a model that traced why `production.yaml` peaked at 3.9 to 4.7 GiB on a node, against 1.5 for 2c5a5ba7.

**Symptom.** At a quarter of that load, the heap had 200 MiB and the process 1.1 GiB. With collections as rare as on a busy node (`GOGC=2000`), the rest grew to 1,270 MiB.

**Cause.** The cache's huge pages are outside the Go heap. The cache grows for each sort and then shrinks, but a page that the pool had dropped stayed mapped until a collection found it unreachable.
It caused none, and [busy nodes](../append-cost.md) collect only every 17 to 19 s. So each cycle added the cache's size again. The pool also dropped half of a page while the other half kept it mapped.

**Fix.** The pool drops whole pages, and a job unmaps them at once. The same run has at most 720 MiB of them, and 100 MiB after the load.

**Cost.** None on the path of an append: the same pages were unmapped and faulted in before.

**Test.** `TestShrinkingCacheFreesItsHugePagesWithoutACollection`.

## What remains of that peak

| Part | With 32 cores and a large limit | Bound |
|---|---|---|
| A busy node's garbage. The reads of the verification fill it in seconds | Over 2 GiB | 1/16 of `--memory-limit`. It buys the p99, and was kept |
| The WAL cache, as in 2c5a5ba7 | Up to 740 MiB | 1.5 times the caches' part. While a tail lags, some read always has a view of the oldest buffer, so the cache does not yield the 290 MiB that slow sorts hold |
| The live heap | About 150 MiB | |

The first row is computed. The others were measured on four cores at a quarter of the load.
