# Consumers were outside the memory limit

**Found by** a model that tested consumers, before their release.

**Symptom.** 6,000 tenants with 100 consumers each took nodes with a limit of 256 MiB to 671 MiB, and to 351 MiB in a restart.

**Cause.** The limit of tenants allows 8 KiB for each, but a tenant's consumers can take 18 KiB, and a checkpoint copies them.

**Fix.** A node has 256 bytes of consumers for each tenant that its memory limit allows, and its groups divide them by their numbers of tenants. A leader refuses a new consumer beyond its group's part on the smallest replica.
A limit for each group needs no agreement between leaders, and holds for followers with less memory. A tenant's first consumer is always accepted, so others cannot lock it out.

The same load now peaks at 243 to 252 MiB, and at 81 MiB in a restart.

**Cost.** While new consumers are created, a leader scans its group's consumers once a second. Moves, restores and a lower memory limit can leave a group above its part; it then only takes no more.

**Test.** `TestConsumersBeyondTheMemoryOfTheGroupAreRefused`.
