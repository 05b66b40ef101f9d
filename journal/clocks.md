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

## Faults that outlasted their correction
Two remained. If the clocks were ahead both at a key's write and at its expiry, two of the three estimates stayed wrong, and the tenant refused every new key
(seeds 1048016 and 1069711 at c8b6bc7 plus b81f01f, which pass there with the change below). And a log that was written while all clocks were ahead kept future dates: at 1/64, two days took 128 days to correct.

**The median is gone.** Its second estimate was wrong so easily because "settled" was a flag that a node never cleared. A horizon is now dated only by a time that the
wall clocks have confirmed for the last 10 minutes. That date alone decides, and the leader replaces it when a confirmed time contradicts it.

| Option for the date | Result |
|---|---|
| Always use the current time minus the age | Heals at once, but a restart with clocks behind stores a forgotten key again |
| Replace it after 10 minutes of agreement | "Ahead, then corrected" and "right, then behind" look alike, so 10 minutes of clocks behind store a forgotten key again |
| The same, but 24 hours if the time is behind the group's elapsed clock | Chosen. The elapsed clock tells the two apart, unless the group was created with clocks ahead |

| Option for future commit times | Result |
|---|---|
| Let them nearly stand still | Ten years ahead still take ten years |
| Distrust a large jump at a cold start | After a real stop over a weekend, `--since` would miss new records |
| Cut the interval out of the log's time axis | Chosen. Stored times keep their order, so no index changes. Reads subtract the cuts, which travel with the ages through moves and restores |

A cut changes the date of records that a reader may have seen. "Never decreases" and "nothing lasts" cannot both hold for that reader; every later read has both.
