# A restore from a running cluster called its bucket damaged

**Found by** a model that reviewed the lists of uploaded offsets. No release had the bug.

**How it showed.** With 6,000 tenants in one group and a slow bucket, a restore failed with `object ends/1 has an invalid manifest`, and advised `--accept-unverified-copy`.

**Cause.** A manifest above 16 KiB takes two requests, and the reader applied the footer of the first response to the second. A leader replaces that list in every interval.

**Fix.** The reader takes the footer and the frame from one response, and asks again only for a larger size.

**Cost.** None.

**Test.** `TestListOfEndsThatIsReplacedDuringItsDownloadIsRead`.
