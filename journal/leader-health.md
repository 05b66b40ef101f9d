# One health verdict for leaders

## Problem
With 25 ms added to every fsync, a simulated drain had not ended after 5 minutes. Successors were filtered by the WAL's absolute slow
flag, so there was none. Manual transfers and shutdowns used the same filter. Behind that were five signals (the flag's duration, the
unsynced bytes, the oldest flush, a commit delay meter, a smoothed acknowledgment delay) and six hold-down timers.

## Options
| Option | Result |
|---|---|
| Exempt required transfers from the filter | Not enough: with fixed transfer timeouts, drains, transfers and shutdowns still fail in the simulator on slower disks |
| A cumulative sum that adds at most 1 per interval, as before | Not built. It has one detection time: 1.5 s is too late for a WAL backlog, and 0.5 s moves leaders at twice the limit |
| **A sum of the excess's logarithm** | A stalled disk hands off after 482 ms, a 150 ms disk after 600 ms, and twice the limit after 2.5 s, from one number |

The reference is the slower of the other two voters, because the successor needs both. That replaced the separate rule that the other
follower must be fit. Each node runs the same test on its peers, which replaced the acknowledgment meter and its hold time.
A plan for load must appear twice in a row, which replaced three more timers. The doubling exclusion remains.

The cost: a stalled leader beside a follower at 160 ms hands off after 2.9 s. Its commits take 160 ms with either leader.

## Tuned numbers
The verdict has five (`slowFactor`, `slowMargin`, `slowScore`, two bounds of the exclusion), leader balancing three (`PlanPeriod`,
`idleLoad`, `hysteresisFraction`), and a transfer two timeouts. Shutdown has two more.

## Unknown outcomes
A transfer used to leave uncommitted entries to its successor after 125 ms. It now waits for their commit, and its timeouts grow by twice the
group's commit delay. Without the wait, the simulated handoff beside a 160 ms follower gives 62 appends an unknown outcome; with it, none.

Wrong guess: that the allowance could follow the target's delay. A manual transfer to a stalled disk then holds the group for twice the
stall, and a random run found a transfer unanswered after a second.

At 400 ms per fsync the caller got `TIMEOUT`, and another voter could win: see [the fix](bugs/transfer-fails-on-slow-disks.md).

## Elections
In 60 simulated power losses after which the machine resets connections, the longest outage was 302 ms: the follower with the shorter log
campaigned last, and the other waited for its timer. A replica that refuses a pre-vote for its longer log now campaigns at once: 179 ms, with a median of 116.
Without resets the median is 544 ms and the longest 655. Crossed pre-votes split the vote and cost an election timeout, so the higher ID now yields.

Wrong guess: that this would bring a real power loss under 300 ms. On three virtual machines at 20,000 writes/s, one run gave 721 ms before and 669 ms after.
In another, a client that polled the machine every 5 ms got its reset only after 424 ms of silence. So the reset gains little over the election timeout.
Meeting 300 ms needs a silence limit near 150 ms in the followers and in the SDK, which was not tried.

## Tests
Eighteen rules of this package, the transfer and the election were disabled one at a time. Five changed no test, and have tests now.

## The load of a tenant beyond its share

A leader's load counted only in-share appends. With [the measured capacity](admission.md), steady tenants of 20 MB/s went in and out of their shares, so a group's load varied between 0 and 19 MB/s from one second to the next.
Two nodes then passed groups back and forth, which ended a snapshot's copy in `TestAbandonedReplayWaitsForAnotherGroupsCopyOnlyUntilATimeout` at 3 of 5 seeds. Appends beyond the share now count up to the guaranteed rate, and seeds 1 to 8 pass.
That admission was removed later, and this rule stays, because the windows also moved load toward the most throttled node ([many clients](many-clients.md)). Its effect there was not measured.
Counting all of them was not tried: a flood takes what is left on any node. A tenant far above its guaranteed rate can still vary.
