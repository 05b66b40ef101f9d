# A lost pack went unnoticed after a move or an election

**Found by** a model that removed random objects from the bucket of real processes, beside moves and restarts.

**Symptom.** The bucket lost a pack. For up to an hour the lag was 0 and the status had no problem, while every restore of one of its tenants failed. The disks had all of those records.

**Cause.** A term noticed only the loss of packs that it had uploaded or listed, and then gave its own logs a segment. A new leader looked only for each log's last part.
For a moved tenant it looked for none, because the earlier parts are among another group's packs.

**Fix.** Once for each log in a term, the collector's pass checks that the group's parts lead from the end of the chain to the last upload, in offsets and in commit times. Otherwise that log gets a segment.
So a moved tenant depends on its former group's packs only until the next pass, a minute by default.

**Rejected.** Reading the other groups' packs: each leader would read every manifest of the cluster after each election.

**Cost.** At most one segment for each move, and 32 bytes for each part during a term's first pass.

**Tests.** `TestSegmentReplacesALostPackThatTheLeaderHasNotListed`, and `TestNewLeaderUploadsNoSegmentForIntactPacks` for the cost.
