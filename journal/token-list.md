# The list of tokens

## Problem

A token is verified by its signature, so the cluster kept no record of it. An operator who had lost an ID could revoke the token only after a search of every node's log.

## Options

Only the last was built, and none was measured.

| Option | Why not |
|---|---|
| List the tokens that nodes have seen in use | It omits the forgotten ones, which a review looks for |
| Accept only recorded tokens | The list would be complete. But offline tokens and all existing ones would end, and a new token would fail at a node with stale metadata |
| **Record each token in the metadata, without using the record for authentication** | |

`CreateToken` already needed the metadata quorum, and now also commits one command. It returns the token only after that commit, so a failure is a plain refusal, and can leave a record of a token that nobody has.

## The bound

Refusing tokens above a limit would break a program that creates many. The table instead drops the one that expires first, and keeps the highest expiry that it has dropped.
While that lies in the future, the response says so. The same number covers a clock that was ahead, and removed records as expired.

## The subject

The claim `sub` already holds the tenant, and c141ecf refuses other values. The subject is therefore the claim `name`, which c141ecf ignores. Being in the token, it also names the holder of an offline token.

## Review by another model

Three processes on three shared cores created 110,000 tokens with subjects of 64 bytes in about 70 s, at 1,500 to 1,800 a second throughout (one run). An emptied node was then refilled within 2 s.
The growth is bounded, but with the full table each node rewrites 12.6 MB every 2 s while the metadata changes: 5 tokens a second cost each node 6 MB/s of writes and 4% of a core. Its effect on append latency was not measured.
