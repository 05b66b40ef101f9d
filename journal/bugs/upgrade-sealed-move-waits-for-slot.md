# A sealed move of the first release waited for another move

**Found by** a model that tested upgrades. The tenant was down for 15 s, until a move of 200 MB had ended.

**Cause.** Committed moves are exempt from the limits on concurrent moves. A move of format version 1 records no commitment, so it counted as not committed.

**Fix.** Such a move does not wait for memory. It keeps the limit of two for each group, which its release had too.

**Rejected.** Exempting it from both limits passed the script, but would start any number of queued moves at once.

**Test.** `TestMoveOfFormatVersion1WaitsForNoMemoryBecauseItCanBeSealed`.

**Cost.** Moves that were started at format version 1 run outside the limit on their memory.
