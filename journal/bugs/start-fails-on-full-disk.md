# A node could not start on a full copy-on-write disk

**Found by** the simulator (seed 2447783 at 77f9a9b).

**Symptom.** `open boots.tmp: no space left on device`, although the restart reserve existed.

**Cause.** The start had released that reserve and recorded its boot. It then took the whole reserve back, which left less than the block that the directory's
fsync needs. That `ENOSPC` restarted the open, now with the reserve allocated again.

**Fix.** `loadReserves` treats a failed fsync like a failed allocation: it removes the file and tries a smaller size. The seed passes at 77f9a9b with only this
change. Free space is now also counted in `f_frsize`, which differs from `f_bsize` on virtiofs.

**Tests.** `TestStartSucceedsWhenTheRestartReserveWouldTakeTheLastBlock`.

**Cost.** None.
