// Package rollback implements the restart rule: when a replica may take part in its group after its node has started.
// The replica's disk may be an old copy that has forgotten votes and acknowledgments, so the replica is cleared only if
//
//  1. the continuity mark shows that the disk is current, and a majority has witnessed nothing later; or
//  2. every other voter has told it its term and the end of its log, after each of the others has done so once; or
//  3. the operator confirms the disk, and a majority has witnessed nothing later.
//
// After the second, the replica never votes in the highest of those terms, and until it has caught up it supports
// no log that ends before the highest of those ends, its floor. docs/disks.md has the reasoning.
//
// Each prefix of a file name is one part of the rule:
//
//	continuity_  ContinuityMark, the local evidence: a file in memory that outlives the process
//	witness_     WitnessMark, the remote evidence: peers hold it, and WitnessExchange admits one boot of each disk
//	clearance_   Clearance, which decides from both and from the other voters' answers
//
// All of it runs on the node's control loop.
package rollback
