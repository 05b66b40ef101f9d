# Hundreds of imports starved each other's leaders

Found by a model that reviewed isolation, in the [exchange of bulk rates](import-weight-ignored-across-leaders.md), before its release. Beside floods, 244 imports stored 10 MB/s together, and 46 without the exchange.
700 imports alone stored 75 MB/s on disks of 125.

**Cause.** A leader took its bulk rate from the fair queue's virtual time, which advances only once all waiting tenants have had a turn. With hundreds of them a turn outlasts the 200 ms over which the rate is averaged.
Each leader then reported almost 0 between two steps, so all gave way, which lengthened the turns.

**Fix.** The rate is the cost per unit of weight that was served, divided by the number of waiting tenants. The two cases now store 44 and 115 MB/s.

**Test.** `TestHundredsOfImportsKeepTheirPartOfTheCapacity`.

**Cost.** None from this fix. On a path with jitter, leaders still give way to each other on noise, and imports beside floods get about the documented quarter of the spare capacity. Without the exchange they took up to 64%.
