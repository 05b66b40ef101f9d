# Stalled readers shortened other tenants' pages without a time limit

**Found by** a model that tested [the shortening of pages](stalled-readers-delay-other-tenants.md).

**Symptom.** At a limit of 1 GiB, six `fairlog tail` commands of tenants with 8 MiB appends had a blocked stdout. For all 160 s of the run, another tenant needed 1,000 pages for 30 MB instead of 31.
That took 0.9 to 2.2 s on loopback instead of about 0.3 s, and the status had no problem. Before pages were shortened, those six readers had no effect. No answer was wrong.

**Cause.** `watchForEviction` closed a stalled connection only while a read waited. With three quarters of `response_bytes` in use, pages have 32 KiB, and reads of small appends never wait.

**Fix.** It also closes the connection if a page was shortened below 1 MiB since its last check, and the limit is still below that. The pages had their full size again after 14 s.

**Cost.** A client that receives less than 1 MB/s loses its connection in more cases: also while a quarter to a half of the pool is free. At 256 MiB, its own append of over 9 MiB and another reader suffice. The SDK's `Tail` resumes.

**Test.** `TestUnreadPageIsDroppedWhileOtherPagesAreShortened`. The same condition now [drops the page](../stalled-readers.md) instead of closing the connection.
