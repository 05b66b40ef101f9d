# The order of a pipeline

## Problem

A `Writer` named each append's predecessor in `after_key`. The guess was that this is transitive: if the predecessor's key is stored, so is everything before it.
That fails for a duplicate. In the pipeline B, A, C, where A is a redelivered event and B is throttled, C finds A stored and lands before B. After `KEY_CONFLICT`, the successor was stored too.

A review of the caveats found it. The simulator and `fairlog check` had passed, because they check `after_key` itself, which held.
On real processes at c36940f, two Writers that delivered 600 events with repeats to a rate-limited tenant stored `013 018 014 019 021 015`, and so on to the end.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Pipeline only behind keys that the SDK generated | Safe, but one append for each round trip with the caller's keys, which a ledger uses |
| Require the predecessor to be stored above an offset that the Writer knows | Another client can store the same key meanwhile |
| Chain the attempts of a stream implicitly | Refuses a caller that resolved an unknown outcome and then names that key |
| Writer sessions with sequence numbers at the leader | State that needs expiry, and does not survive a leader change |
| **`after_request_id`: the named attempt must itself store the key** | Transitive by induction. The state is two numbers for each tenant of a stream |

The leader keeps only the highest request ID that failed or was a duplicate, and refuses a successor of that or any lower ID. A needless refusal costs a resend, and the first append of a pipeline is never refused for it.

## Two defects of the first version, d6a892e

| Defect | Measured | Fix |
|---|---|---|
| A refused attempt released its key before its barrier, and was marked only after it. Another caller stored the key in between | The successor of a failed append was stored in 200 of 200 runs | Mark it before the release: 0 of 200 |
| A successor waited for whoever held the key, which could be a later repeat in its own pipeline. The cycle ended at the queue limit of 1 s | 131 to 194 appends/s with 1% of keys repeated in flight, and 14/s with 10% | Refuse unless the holder is the named attempt: 25,000/s with 1% |

## Cost

One Writer, 100-byte records, runs of 1.5 s on tmpfs, with both clusters running at once:

| Appends/s | c36940f, without the order | d6a892e |
|---|---|---|
| No repeats | 148,000 to 162,000 | 135,000 to 164,000 |
| 1% or 10% repeats of a stored key | 203,000 to 221,000 | 79,000 to 84,000 |

With repeats of a key that is still in flight, fc9ed1f stores 12,800 to 18,400 appends/s at 1%, and 1,800 to 2,100 at 10%, where it sends each append about 100 times.
Each duplicate makes the SDK resend the appends behind it. A duplicate that waited for its own predecessor, and then passed the order on, would avoid that. It was not built, because the retry of a stored append would then wait behind throttled ones.
