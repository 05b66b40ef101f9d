# A steady tenant lost its share at an election

Found by a model that tested isolation. Beside 600 floods, payers at 300 appends/s stored 110/s for as long as the floods lasted, once their leader had been cut off for 3 s.

## Cause

The clients deliver the appends of an outage as a backlog. Appends that wait establish no rate, so the share decayed in about a second, before the backlog had drained,
and under contention it cannot grow beyond the fair rate again. A stalled group, a paused leader and a paused client ended the same way.
Three more ways lost the share on its way to the next leader: the old leader announced the decayed share, each announcement replaced the whole last one, and announcements expired after 5 s.

## Fix

`admission/interruption.go`: after a time in which a tenant could not use its share, its backlog is served at the earlier share, for 8 times as long.
That time is the one in which its group was blocked or stalled, its node ran no round, or its token bucket was full for 100 ms to a minute. Announced shares are kept by tenant for a minute.

A stalled group also stopped the promotion clock of its whole node, and with it the shares of the backlogged tenants of healthy groups. It no longer counts.

Tests: `TestSteadyPayerKeepsItsShareAfterAnInterruption` (six interruptions), `TestStalledGroupDoesNotStopTheSharesOfOtherBacklogs`,
and as the control `TestPayerThatTurnsIntoAFloodFallsToTheFairRate`.

The first version restored every share. When the disks lost two thirds of their bandwidth, the restored shares exceeded the capacity for seconds, and payers waited 300 to 440 ms
(`TestEstablishedTenantsGiveWayWhenTheDisksSlowDown`, seeds 2 and 12). While promotions are overdue, a share is now restored only up to 8 times the guaranteed rate.

## Cost

A tenant that pauses and then floods keeps its earlier share for up to 8 times the pause, within the bound of 8 times its fair or guaranteed rate.
A backlog does not drain in that time if the tenant's rate is above 8/9 of its share.

## Rejected without a run

- Counting every append that the share serves as the tenant's rate: a flood would keep its largest share for ever.
- Applying the retained share to the in-share band: the earlier shares of tenants that were busy at different times can add up to any rate, and their bursts would pass the payers.
