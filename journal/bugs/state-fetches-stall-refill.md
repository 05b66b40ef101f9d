# The state fetches of many groups stalled a refill over a slow link

**Found by** a model that tested the fetch of large snapshot states.

**Symptom.** A wiped node with 100,000 tenants in 512 groups copied no data group in 300 s over a link of 150 kB/s, although it received 47 MB.
So did one with 1,024 groups at 300 kB/s. With 16 groups, the refill at 150 kB/s took about 100 s and 14 MB.

**Cause.** The node fetched the states of all groups at once, and a source sends parts of its pages in turn. Once a turn exceeded `fetchTimeout`,
calls expired before their next part, including those of the running copies. Their pages stayed queued, and each repeated offer added another.

**Fix.** A node fetches 16 states at a time. The other groups wait in order, and each uses its latest offer. The first case then copied about 300 groups in 300 s.

**Cost.** A slow source can occupy all 16 fetches, which delays the states of other sources.

**Test.** `TestStateFetchesAreLimitedAndUseTheLatestOffer`.
