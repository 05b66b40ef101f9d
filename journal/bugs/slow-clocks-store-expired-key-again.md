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

**Found again** by a model that tested real processes: clocks that fell behind while keys from before the outage expired stored a key twice after 105 minutes.
The ages of those keys omit the outage, so the wrong clocks dated them after their commit times, which sufficed. Later dates only had to agree with that one.
A date must now precede neither the commit times nor the earlier date. That alone left the keys of the fault's start, because the correction of future commit times
also trusted any time after the elapsed clock, and gave right records the wrong time after 10 minutes. It now needs the same agreement, or 24 hours.
So in a group that has had an outage, future commit times last 24 hours too.

After an outage, clocks that are behind both when a key is written and when it expires [remain open](clocks-behind-twice-store-key-again.md). With `max_key_age` of 1 h, that takes 2 hours.

**Tests.** `TestClocksThatAreBehindAfterAnOutageReviveNoKey`, `TestClocksThatAreBehindAfterAnOutageRedateNoRecord`, and
`TestClocksThatAreBehindWhileKeysFromBeforeAnOutageExpireReviveNoKey`, which fails without either change.

**Expected to fail.** `TestClocksThatAreBehindForDaysReviveNoKey`.
