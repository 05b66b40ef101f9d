# Rotating the cluster key

## Problem

One secret gave the cluster's ID, the hash of idempotency keys and stream names, the token signature and the peer proofs. A leak was permanent:
the only remedy was a restore into a new cluster. Certificates, positions and the archive's layout turned out not to depend on it.

The ID and the hash secret are in stored data, and grant no access. They stay, as explicit fields of the file. HKDF is one-way, so the first secret can be dropped.

## Where the new secret lives

Only the last option was built, and none was measured.

| Option | Why not |
|---|---|
| In the metadata, encrypted under the old key | Whoever has the old key and a disk reads the new one |
| Sent to each node by a call, and written by the node | Without TLS, or to a peer with the old key, the call reveals it. `/etc/fairlog` and a Kubernetes Secret are read-only. A node that was down needs a file anyway |
| Files only, with the order of the keys as the state | Three distributions, and no step can be checked. A node that restarts with the two-key file accepts the retired key for good |
| Metadata for the states, files only for the secrets | An empty disk or a lost metadata group revives the key while a file has it |
| **Both: a key is refused if the file or the metadata has retired it** | |

The cost is that the operator copies the file twice. The second copy is not needed for the retirement to take effect.

## Peer connections

| Option | Why not |
|---|---|
| Close the old key's connections at the retirement | A closed connection starts an election within milliseconds, in every group at once |
| Close them gracefully after the activation | Every link redials, and frames wait for that |
| **Repeat the handshake's proof under each new key, as a signal** | |

The receiver keeps the proofs that it cannot verify yet, because the files arrive in any order. The hello has no spare field, so the dialer names its newest key
in 8 bytes of its nonce, which c141ecf ignores. Without that, a node that had missed the rotation would answer under the old key, and could only dial.

## Tokens

The cache of claims is not replaced. Open calls need a check of the key for each message anyway, so claims carry their key's ID, and a cache hit makes the same check.

A first design tried each key on a token. A node with an old file then answered a valid token with `UNAUTHENTICATED`, which clients do not retry. The `kid` header lets it answer
`UNAVAILABLE`, and its prefix of the cluster's ID keeps the final refusal for the tokens of other clusters.

A stale node forwards the key's ID inside the token's ID, during a rotation only. A separate header came first, and a test showed that it missed point appends, which share one stream.

A superseded key cannot create tokens or be activated again. Otherwise its holder would exchange an old token for a new one, or retire the new key.

`retire` refuses by recent use and not by the list of tokens. That list lacks offline tokens, and an operator would have to revoke every forgotten one, or always pass `--force`.

## Measurements

Three nodes with TLS on shared cores and tmpfs, and one Go client with a token function and 128 appends in flight (one run). In three rotations within 12 s, none of 307,731 appends failed, and no election took place.
The slowest append took 55 to 108 ms in the 2 s around each retirement, and 18 to 44 ms otherwise. The client then replaces its streams, which had kept the old token.

A review found two ways for a key to return without a warning, both through metadata that had never seen its retirement: a restored cluster, and a recovery by a node with the current file.
A node that then got the two-key file took the old key as active. A restore now copies the retirements, and the status reports an active key that some nodes lack.

## An independent test

Someone who had written none of it followed the runbook on three nodes with TLS and an archive, and changed two decisions.

**`retire` needed `--force` on the normal path**, because an open stream kept its token. An operator who always passes the flag loses the check for a forgotten client.

| Option | Why not |
|---|---|
| Count only new calls as a use | A forgotten client with one long stream, which is the usual client, would be cut off without a warning |
| The node ends the streams of a superseded key | It interrupts clients with a valid token, and those without an SDK must handle that |
| An SDK replaces a stream whenever its token differs | A function that returns a new token each time would restart large tails without end |
| **An SDK replaces a stream when the JWT's header, and so the key, differs** | Costs one call of the token function for each stream in 5 s |

The Go SDK's earlier replacement held new appends until the old stream had drained. A throttled tenant's append can take seconds, so the new stream now opens beside the old one.

**A recovery that lost a retirement accepted the key's peers and node credentials.** A node credential has every scope, so the suspension of its client tokens protected nothing.
The ring now refuses a suspended key altogether. The reason for the exception was a survivor without the remaining key; the recovery now refuses until that node has the file.
It also kept the caller's key, so a forgotten token of the retired key suspended the new one. It now keeps the newest key. A later restore no longer ends the suspension of keys.

Smaller findings: a byte order mark made the file count as damaged. After `key add` beside c141ecf, the status advised copying the file to the nodes that cannot read it.

## What remains

- A recovery cannot know whether the lost history had abandoned the newest key. It needs a token of that key, which an operator with the current file cannot sign.
- A node that is cut off accepts the retired key for what it can answer alone, as with a revoked token.
- The hash secret is not rotated. With it and a tenant's token, one can search offline for colliding keys of that tenant.
- The simulator has no tokens or handshakes, so only `fairlog check` has the operation.
