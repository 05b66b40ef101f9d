# A slow refill kept another group's moving tenant sealed

**Found by** a model that reviewed [the limit on queued pages](refill-exceeds-memory-limit.md), which no release had. The tenant was down for 90 s, beside a refill over a link of 4 MB/s.

**Cause.** All receivers shared one budget for large pages. The slow one refilled it at once, and a refused one retried only after 250 ms.

**Fix.** A receiver's first large page is always queued, for its moves and for its other copies separately.

**Rejected.** Serving the refused callers in order still makes a sealed tenant wait for a slow link's page in each request.

**Test.** `TestPagesOfOneReceiversSnapshotsStarveNeitherAMoveNorAnotherReceiver`.

**Cost.** A source can exceed that budget by two appends for each node that copies from it at the same moment.
