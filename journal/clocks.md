# Clocks

## Problem
cd4b575 stamped each entry with its leader's wall clock, never below the group's last stamp, and expired by comparing stamps with the
lower of two nodes' wall clocks. Three failures reproduced:
- A new group's leader was 48 h behind. A key that was 7 s old expired and was stored twice.
- Two nodes were 48 h ahead for 5 s. Retained records were deleted.
- One append came from a clock years ahead. Every later append of the group inherited that stamp, so retention stopped, and a move spread it.

A commit time had four jobs: the date that readers see, the age for expiry, the order of a key's versions (and so the fence token), and the
reference for `first_sent_time`. Only the first needs a wall clock.

## Options
| Option | Why not |
|---|---|
| A median of more clocks | Fails when all are wrong, as after one bad NTP answer |
| Stamps that advance only by monotonic time, and ignore the wall clock for 10 minutes after any jump | After an ordinary overnight stop, new records would be dated yesterday. A start with wrong clocks cannot be told from that |
| A second timestamp in each append | 8 bytes more in every append and index entry, and a new record format |
| A table from stamps to monotonic time on each replica, not replicated | Needs no new command, but a node that was down for a day expires a day late whenever it leads |
| Let commit times step back after a correction | Breaks a released guarantee, and the search by time. The key index would need another order |

## Design
1. **Ages do not use wall clocks.** Each entry with a stamp carries the group's elapsed clock, 10 bytes. A new leader continues from the last applied
   value plus its own monotonic time since it applied it, so the clock is never faster than real time. Each log keeps spans of
   (last stamp, elapsed, highest lag). Merging two spans only lowers ages, so 16 spans bound it. In the unit test, with a jump of a year and
   then 25 h of slow stamps, no commit expires more than 4% and 2 s late.
2. **Stamps are per log.** The group-wide maximum was the whole reason for the spread.
3. **The cluster's time ignores jumps** for 10 minutes while any running node remembers the earlier time. This keeps dates right. Expiry does not rely on it.
4. **`first_sent_time` is compared with a median of three estimates** of when the last forgotten key was written: its stamp, the time of its expiry minus
   its age, and now minus its age.

## Wrong guesses
- I first kept the comparison of `first_sent_time` with the stamp alone. On paper, a stamp that is behind lets a forgotten key be stored again, and one that is
  ahead refuses every new key for years. The higher or the lower of two estimates each fails one of the four cases (written or asked, ahead or behind).
- I wanted a node to follow its peers' cluster time in both directions. A delayed status looks like a clock that is behind, so a pause of all nodes
  would have set the time back by the length of the pause. It follows forward only.

## What remains
If every node starts with a clock that is ahead, or all stay ahead for over 10 minutes, the logs that are written meanwhile keep dates in the future.
Their expiry and keys work. The simulator covers the leader, two nodes, all nodes, and all nodes restarted, each 2 days and 10 years ahead and behind.
