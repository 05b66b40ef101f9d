# Small requests starved a large one in a memory pool

**Found by** a model that tested the limits. Beside 32 tenants that each sent one HTTP append of 1 MB at a time, an idle tenant's append of 16 MB was `THROTTLED` at every attempt.

**Cause.** A holder that had nothing only had to fit, even while another waited. Each tenant took back what it had just released, so the free space never grew.

**Fix.** Once the reservations that preceded the first waiter leave room for it, new ones may together hold only what fits beside it.

| Rejected | Why |
|---|---|
| Strict order | A large request behind a slow holder would stop every small one |
| One atomic sum for the pool, built first | It carried over to the next waiter, and a larger one could then stop every small request |
| That limit from the start of the wait, built second | A model that reviewed it showed that a slow upload then delayed a third tenant's append by 9 s, without a gain for the waiter |

**Tests.** `TestSmallReservationsOvertakeALargeOneWithoutStarvingIt`, `TestWaiterBehindSlowHoldersDelaysNoReservationThatFits`.

**Cost.** While a request waits, reservations take the pool's lock, and the others have its size less to use.

## Two generations of slow uploads

The waiter can wait for two generations of reservations. A second reviewer showed that at 512 MiB, beside ten uploads of 8 s each, 5 of 8 attempts of 16 MB were refused after 10 s; with the second design (835c402), none of 4.
In a pool of 100, let 40 be held, 75 wait and 35 arrive. The 75 fit beside neither. If the 35 are granted and turn out slow, they delay the waiter. If not, and the 40 turn out slow, they wait beside free memory.
The pool must decide before it knows which is slow, and revoking a reservation refuses its holder. So every rule delays or refuses one of the three in some run, and the delay remains.
This design was kept because it delays the large request, and not a third tenant. Neither case showed at 1 GiB. `TestWaiterWaitsOnlyForThePrecedingReservations` is expected to fail.

The refusal was first called inherent too. A model that reviewed the known issues showed that the argument proves only a delay.

**Cause.** The wait for memory ended after 10 s, whatever the request's deadline.

**Fix.** It lasts nine tenths of the time until the deadline, so that a refusal still reaches the client, or the 2 minutes of a bulk append without one.
The timeouts for the request's arrival do not count the wait. The end of its token and the node's shutdown end it.

**Result.** Beside those ten uploads, 8 of 8 attempts were stored, after 8.7 to 13.6 s. Before, 2 of 4 were refused. Of the slow uploads, 110 of 122 were stored, and 45 of 52 before.

**Test.** `TestBulkAppendWaitsForMemoryUntilItsDeadline`.

**Cost.** A waiting append holds its call and its `unread_bytes` for longer, and an overload is reported later.
Such appends [exhausted connections](waiting-appends-exhaust-connections.md), so all but a few waits still end after 10 s while those or calls are scarce.
