# Appends that the pacing delayed sustained it

**Found by** models that ran new simulator seeds: 510 on a build of the out-of-order catch-up, and 93001760 at 53940893.
Both have streams, a key index without memory for filters, a disk of 3,000 IOPS, and a burst of about 2,000 appends of one tenant.

**Symptom.** For a minute the leader stored under ten appends a second, refused about 800 a second because their lookups waited for the disk, and let about 50 expire.

**Cause.** Retries after a change of leader started the [pacing](stream-read-exhausts-disk-operations.md) of the tenant's lookups. A paced lookup then took 250 ms, and the search of a stream's version took up to 19.
Three things kept that state:

- An append that expired counted its lookups as unpaid. Few expired, but with several lookups each they reached the 100 a second by which the debt falls.
- So did an append with an urgent lookup of its key that then waited for another append's paced search.
- A search kept the pacing of its start. The urgent lookups of the appends that waited for it used the whole budget, so it hardly advanced.

**Fix.** The lookups of an operation do not count if it has waited for a paced lookup and then ends for lack of time. Each lookup of a search takes the tenant's current pacing.
The bursts of the two seeds now end at 24 and 22 s, about 12 s after the faults. With only the first change, seed 510 took until 62 s, and with the first two, 93001760 took until 34 s.

**Rejected.**
- Counting no paced lookup. A flood of duplicates that arrives in batches would get a whole batch of urgent lookups each second.
- Counting no expired append. A client can make its appends expire, and would get urgent lookups without limit.
- Serving the newest lookup first. The first append of a pipeline would starve.

**Cost.** A tenant that makes its paced appends expire gets urgent lookups again after a second, as it does if it pauses.

**Test.** `TestAppendsThatThePacingDelaysDoNotSustainIt`. At script seeds 1 to 4 its burst takes 1.6 to 2.2 s. It took 6 s, 15 s, and twice over 20 s.
