# Imports of different leaders take long to get equal rates (open)

**Found by** `TestImportsOfThreeLeadersShareByWeight`: three nodes with nine shards, disks of 30 MB/s without known limits, and a flood and 1 or 4 importers of equal weight in each of 12 groups.
From 2 to 4 s after their start, the fastest importer has over twice the rate of the slowest at 2 of 6 seeds, with factors of 2.5 and 4.7. Within one node, the factor stays below 2.

**Cause.** Each leader has its own bulk window, and gives way to the rates that the others report. That is deliberately slow: when the leaders reacted to each other's reduced rates,
[all of them gave way](../independent-check-format-4.md). How long the convergence takes was not measured.

**Attempts.** None.
