# A crash during a recovery emptied a moving tenant's log (open)

**Found by** a model that checked client histories, once, on af3f8a3 with [an unmerged change](bug-restarted-recovery-discards-archived-positions.md).

**Symptom.** On three nodes with an archive, the survivor was cut off about 0.1 s after a move began, and killed 0.4 s into its recovery. Its next boot rebuilt only the target group again.
The tenant was listed from offset 0, and 209 acknowledged records, up to 70 s old, were gone.

**Cause.** Not traced. The finder suspects that an `AdoptLogs` or `CompleteMove` of the earlier boot is applied after the repeated salvage has dropped the target as unlisted. That code is the same without the change.

**Attempts.** It did not recur in 15 recoveries with forced crashes on unchanged builds, or in 4,500 simulated schedules that varied the times of the cut and the crash for one idle tenant. So no test shows it yet.
