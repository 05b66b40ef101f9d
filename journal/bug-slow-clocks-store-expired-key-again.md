# After an outage, clocks that were behind for 25 minutes stored an expired key again

**Found by** a model that tested the core. All nodes had once been down for 3 h. Their clocks were later 2 h behind, and the retry
of an expired key, with its original `first_sent_time`, was stored a second time.

**Cause.** The date of the forgotten keys could decrease after 10 minutes of agreement, unless the time lay before the group's elapsed
clock. That clock omits every outage, so a backward step of up to their sum passed.

**Fix.** A decrease needs 24 hours, unless the new time agrees with the elapsed clock.

**Cost.** In a group that has had an outage of over 10 minutes, a false `KEY_EXPIRED` after clocks that were ahead lasts 24 hours.

**Still open.** Clocks that are all behind for over 24 hours, or by exactly the length of the outages, can store a forgotten key again.
The nodes observe the same in "right, then behind" and in "ahead, then corrected", and the retry in the first history equals a new
key in the second. So a rule either stores that retry, or refuses every new key until real time reaches the wrong date, which can be
years. `TestKeyExpiryIsRightAfterClocksWereWrongForAKeysWholeLife` requires the first. Refusing only a `first_sent_time` that is far from
the cluster's time was considered: it leaves the same ambiguity within an hour of that time, and refuses old retries for years.

**Test.** `TestClocksThatAreBehindAfterAnOutageReviveNoKey`.

**Expected to fail.** `TestClocksThatAreBehindForDaysReviveNoKey`.
