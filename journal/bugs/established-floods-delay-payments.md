# Floods that have established their rates delay payments

**Open.** Tenants write steadily, or ramp up, while the disks take the sum, and then exceed the disks together.

**Cause.** A share is twice the established rate, so the shares add up to twice what has fitted. The floods are then in-share work, which no capacity limits.
Their queue first counts as a longer path, and only its later growth revokes shares.

**Expected to fail.** `TestPaymentsStayFastBesideFloodsThatHaveEstablishedTheirRates`.
