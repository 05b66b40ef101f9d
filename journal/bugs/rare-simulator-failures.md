# Two rare failures of random seeds (open)

Found by models that ran seeds which CI does not. Neither was traced to its cause, and neither has an expected-failure test, because a seed's faults shift with every change.

## A gap that the status does not name

Of seeds 91,000,001 to 91,004,000 at 9b457f48, 91001160 fails. The bucket loses a segment of tenant 10 among other objects, and the script then makes each trim that a status advises.
Ten minutes later, a restore of that tenant still fails and names offsets 108 to 116, and no status has advised a trim since the first seconds. The restore gives no wrong answer.

Not checked: whether the audit has missed the segment, or the tenant was trimmed beyond it and the export that ends the chain never ran.

## Appends starve behind their own key lookups

One of 600 seeds, on a build between 795034bf and 850983e4, has a key filter's budget of one byte, a disk of 3,000 IOPS and about 2,000 appends of one tenant in flight. All replicas are current.
In 51 s the leader refuses 16,250 attempts because their lookups wait for the disk, lets 2,864 expire, and stores 485.

By reading, an append that expires after its lookup counts as unpaid work, which paces its tenant's next lookups. That alone does not explain it: such a debt falls by 100 a second, and only 56 expired in each.
