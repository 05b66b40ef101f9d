# Clocks that were behind twice stored an expired key again

**Found by** a model that ran the simulator's scripts at other seeds. `TestClocksThatAreBehindAfterAnOutageReviveNoKey` failed at seed 7,
where statuses from before the outage set the cluster's time back.

**Symptom.** All clocks were two days behind when a key was written, then right for a day, and then behind again for 10 minutes.
The key's retry, with its original `first_sent_time`, was stored a second time.

**Cause.** A leader accepted a date for the forgotten keys after 10 minutes if their commit times agreed with it. The first fault had left such commit times.

**Fix.** A date that exists decreases only after 24 hours, or if the elapsed clock agrees, as the documents said. A log's first date also needs
24 hours if the time lies before the elapsed clock.

**Cost.** In a group that was created with clocks over 10 minutes ahead, a log's first keys expire only under a leader whose node has run for 24 hours.

**Test.** `TestClocksThatAreBehindTwiceReviveNoKey`. Both cases failed without the fix.

## After an outage

The elapsed clock omits outages. If they added up to more than the second fault, and that fault covered a log's first expiry, the date was still too early.
Waiting 24 hours for every first date would keep all keys of a node that restarts daily.

**Fix.** A first date also needs 24 hours if the time lies before the latest one that the node has trusted since its start, or before the one that the log's last commit implies.

**Cost.** In a group that has had an outage, a log's first keys expire up to 24 hours after the correction of clocks that were ahead.

**Test.** `TestClocksThatAreBehindTwiceAfterAnOutageReviveNoKey`, which was an expected failure. Each of its cases fails without one of the two conditions.

**Still open.** Clocks that are behind from the end of an outage until a key expires. So are two faults, if the log has no append between them and its leader has restarted.
The nodes then have the state of a shorter outage with right clocks. Only the key's `first_sent_time` differs from the usual: it was ahead of the cluster's time, as that of a client with a fast clock is.

| Use of that evidence | Result |
|---|---|
| Refuse a `first_sent_time` that is over an hour ahead. Built, and run against the simulator's clock tests | No key is stored twice, also in `TestClocksThatAreBehindForDaysReviveNoKey`. But every new payment is refused while the clocks are behind, and over 10 tests fail for that |
| Raise the date to the highest forgotten `first_sent_time`. Not built | One client that is days ahead makes the tenant refuse the new keys of all others |
| Keep keys until the cluster's time has passed their `first_sent_time`. Not built | That client suspends the tenant's key expiry, and `max_key_age` no longer bounds the index |

The equal inputs: after the key is forgotten, its retry under slow clocks equals a new key from a right client after the shorter outage, in a log that once had an append from a fast client.
The first must be refused, and the second stored. Only keeping the key separates them, and the two histories allow no bound on how long.

**Not tried.** Replicating the cluster's time with an idle group's clock entries would cover the two faults without an append, but not the single one.

**Expected to fail.** `TestClocksThatAreBehindFromAnOutageUntilAnExpiryReviveNoKey`.
