# A reservation lowered every guaranteed rate

Found by a model that tested isolation. Of two tenants of equal weight, one reserved 20 of 64 MB/s, and both were then guaranteed 22 instead of the documented 32.

**Cause.** Reservations were subtracted from the capacity, and the rest was divided among all weights, so a tenant with a reservation was counted twice.

**Fix.** Only a reservation that exceeds its weight's part is subtracted, together with its weight, until none is left that does.
So the documented rate holds whenever the documented rates fit the node. Where a reservation exceeds its part they cannot: with 40 MB/s reserved they would be 40 and 32 of 64.
The other tenant then gets the remaining 24, and the manual now says so. No replicated command reads the rate.

**Tests.** `TestReservationLowersOtherGuaranteesOnlyByItsExcess`. `TestGuaranteedRateDividesUnreservedCapacity` asserted the double count, and now expects 28.6 and 5.7 MB/s for 25 and 5.
