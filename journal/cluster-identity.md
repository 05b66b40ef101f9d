# Telling clusters and processes apart

## Problem

The cluster ID came from the key, and every founding directory had disk ID 1. After a cluster was created again on nodes 1 and 2,
node 3 on its earlier directory was a valid member with later marks of both, and both quarantined themselves. Reading the code for
similar cases found that an empty directory with a running node's ID registered itself, which quarantined the real node.

## Options

| Option | Why not, or why |
|---|---|
| A cluster ID in the spec | An operator who reuses the spec reuses the ID |
| The first metadata leader commits a random ID | Raft runs before the ID exists. Two new directories can commit entries, and one can then adopt the ID of an earlier cluster with other entries at the same indexes. Closing that needs a second consensus before Raft |
| A random ID per founding directory, in a table that only grows (chosen) | No agreement is needed. Two nodes exchange frames only if they have seen the same directories, which is the condition under which their histories are one |

The table is saved in the background. Waiting for it would keep a node with a full disk from its peers, and losing an entry
matters only if every node that knew it loses it too.

A directory of the first release uses the ID of its first boot. A random one would make a backup from before the upgrade look like another `init`.

The check is per connection. A first design checked per node above the transport, but with two live clusters and one wrong address, each
end has already admitted "that node" through another connection.

## Two processes with one ID

Admitting only the process that answers at the registered address is the simplest rule. It cuts off a restarted pod until its DNS
name follows, and a node that moved before `node update`. So the address decides only between two processes, and for the registration of an empty disk.

## What remains

An empty directory adopts the first lineage that it meets. Simulator seed 22 showed an added node that met a wrongly initialized one first. Both
have no entries, and both start again once most nodes refuse them.

## Silent connections and name lookups

`TCP_USER_TIMEOUT` cannot see a proxy that acknowledges and does not forward. Keepalives only in reply to data would cost nothing when idle,
but the three connections of a peer would fail one after another, 3 s each, and an idle connection of a dead machine would block its successor.
So every connection carries one at least once a second.

The 1 s connect timeout included the name lookup, so a resolver that needs 1.2 s prevented every connection. The lookup now has only the
resolver's timeouts, and further connections to a connected process reuse its IP address.
