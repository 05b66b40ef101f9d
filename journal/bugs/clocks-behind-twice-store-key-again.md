# Clocks that were behind twice stored an expired key again

**Found by** a model that ran the simulator's scripts at other seeds. `TestClocksThatAreBehindAfterAnOutageReviveNoKey` failed at seed 7,
where statuses from before the outage set the cluster's time back.

**Symptom.** All clocks were two days behind when a key was written, then right for a day, and then behind again for 10 minutes.
The key's retry, with its original `first_sent_time`, was stored a second time.

**Cause.** A leader accepted a date for the forgotten keys after 10 minutes if their commit times agreed with it. The first fault had left such commit times.

**Fix.** A date that exists decreases only after 24 hours, or if the elapsed clock agrees, as the documents said. A log's first date also needs
24 hours if the time lies before the elapsed clock.

**Cost.** In a group that was created with clocks over 10 minutes ahead, a log's first keys expire only under a leader whose node has run for 24 hours.

**Still open.** The elapsed clock omits outages. If they add up to more than the second fault, and that fault covers a log's first expiry, the date is too early
until 10 minutes after the clocks are corrected. Likewise, clocks that are behind from the end of an outage on look like a shorter outage. Waiting 24 hours for every first date would keep all keys of a node that restarts daily.

**Test.** `TestClocksThatAreBehindTwiceReviveNoKey`. Both cases failed without the fix.

**Expected to fail.** `TestClocksThatAreBehindTwiceAfterAnOutageReviveNoKey`.
