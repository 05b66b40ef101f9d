# An outdated disk limit cuts the busiest payer's share

**Open.** 1,000 payers with a Zipf skew of 1 write 20 MB/s beside 20 floods, on kernel throttles of 80 MB/s that have 22 MB/s for 4 s.
Three runs refused 1, 21 and 91 payments. 858226d1 refused up to 1,284, most of them after the disks had recovered, and c141ecf none.

**Cause.** The lowered limit stays for 5 to 10 s, so the grant and the fair rate are at their minimum. A share is at most 8 times the fair or guaranteed rate.

**Attempt.** 4ab8183c exempted retained shares from that bound unless the disk was overloaded. [Tenants that paused then filled the disk](../shares-on-throttled-disks.md#reverted-a-retained-share-is-bounded-again).

**Not tried.** A grant that states whether its limit has just been lowered, and the exemption only then.

**Expected to fail.** `TestLowGrantDoesNotCutARetainedShareUnlessTheDiskIsOverloaded`.
