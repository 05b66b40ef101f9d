package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

const (
	// A Reassignment repeats a failed copy after copyRetryDelay, and fails after maxFailedCopyCount of those in a row.
	copyRetryDelay     = time.Second
	maxFailedCopyCount = 10
	// transferRetryDelay separates the leader transfers of one Reassignment.
	transferRetryDelay = time.Second
)

// ErrSourceChanged ends a Reassignment for a cause that does not last.
var ErrSourceChanged = errors.New("the replica has stopped, or needs a snapshot")

// Reassignment moves a running group to another shard of its node. The target copies a snapshot of the group from the
// source, as a follower would, and then applies the entries that the source has applied since. If the WAL cannot keep those,
// it copies a later snapshot. Until the switch the source has everything, so a restart only drops the copy.
//
// Its exported methods must be called while all loops are paused. See journal/shard-storage.md.
type Reassignment struct {
	*Group // The target, which is in no list of its shard before the switch.
	source *Group
	// sourceReplica is the Replica of source at the start.
	sourceReplica *replica.Replica
	// indexes is that of the target's shard, without retained logs and observers.
	indexes        *groupstate.Indexes
	requestAdvance func()

	appliedIndex    uint64 // Of the target's State.
	isCapturing     bool   // A snapshot waits for its checkpoint.
	snapshotIndex   uint64 // Of the last snapshot.
	metadataVersion uint64 // That the source required at the start, or with the last snapshot.
	failedCopyCount int
	nextCopyAt      time.Duration
	nextTransferAt  time.Duration

	entryQueue
}

// StartReassignment begins to move g to target, which must have no other Reassignment. requestAdvance is called on
// either loop when the switch may be possible only briefly: the leadership of g has ended, or the target has caught up.
func (g *Group) StartReassignment(target *Shard, requestAdvance func()) *Reassignment {
	r := &Reassignment{
		Group: &Group{Shard: target, ID: g.ID, State: groupstate.New()}, source: g, sourceReplica: g.Replica, requestAdvance: requestAdvance,
		metadataVersion: g.State.MetadataVersion,
		indexes:         &groupstate.Indexes{Logs: target.Indexes.Logs, Keys: target.Indexes.Keys, Hasher: target.Indexes.Hasher},
	}
	r.Replica, r.Copies = replica.New(r.GetReplicaOptions(), 0, nil), target.Copies.AddGroup(g.ID, r)
	g.reassignment, target.reassignment = r, r
	return r
}

// CanBeReassigned reports whether the group's indexes hold exactly what its applied state names.
func (g *Group) CanBeReassigned() bool {
	return g.Replica.IsStarted() && !g.Copies.IsReceiving() && len(g.Copies.ListCopiedLogs())+len(g.Copies.ListFreedLogs()) == 0
}

// Advance does the next step. It returns the group in the target shard once that has replaced the source, and otherwise
// nil. After an error the caller must call Cancel.
func (r *Reassignment) Advance(now time.Duration) (*Group, error) {
	if r.source.Replica != r.sourceReplica || !r.source.CanBeReassigned() {
		return nil, ErrSourceChanged
	}
	r.limitQueue()
	switch {
	case r.isCapturing || r.Copies.IsReceiving() || len(r.backlog) > 0:
	case r.isQueueComplete && r.appliedIndex >= r.snapshotIndex:
		if r.applyQueue() && r.prepareSource(now) {
			return r.switchShards()
		}
	case r.failedCopyCount == maxFailedCopyCount:
		return nil, fmt.Errorf("%d copies of a snapshot have failed", r.failedCopyCount)
	case now >= r.nextCopyAt:
		r.failedCopyCount, r.nextCopyAt = r.failedCopyCount+1, now+copyRetryDelay // Until StepCopiedSnapshot.
		r.copySnapshot()
	}
	return nil, nil
}

func (r *Reassignment) copySnapshot() {
	source := r.source
	source.Copies.RecordKeyPosition()
	snapshot := source.Replica.CaptureSnapshot(source.State.Encode())
	r.discardQueue()
	r.snapshotIndex, r.metadataVersion, r.isCapturing, r.isQueueComplete = snapshot.Index, source.State.MetadataVersion, true, true
	source.Shard.disk.RequestCheckpoint(func() { // Only checkpointed keys can be exported.
		if r.isCapturing = false; source.reassignment == r {
			// Without a boot ID, limitWaitAtFormerLeader does not end a slow read.
			r.Copies.OfferSnapshot(snapshot, r.decodeState(snapshot.State), r.sourceReplica.GetID(), 0)
		}
	})
}

// GetAppliedIndex implements logcopy.Member.
func (r *Reassignment) GetAppliedIndex() uint64 { return r.appliedIndex }

// IsStartedAs implements logcopy.Member.
func (r *Reassignment) IsStartedAs(uint64) bool { return false }

// RequestSnapshotCheckpoint implements logcopy.Member. Nothing depends on the copy before the checkpoint of the switch.
func (r *Reassignment) RequestSnapshotCheckpoint(done func()) { r.Shard.loop.Post(done) }

// StepCopiedSnapshot implements logcopy.Member.
func (r *Reassignment) StepCopiedSnapshot(snapshot *replica.Snapshot) {
	r.replaceState(r.decodeState(snapshot.State))
	r.appliedIndex, r.failedCopyCount = snapshot.Index, 0
}

// prepareSource hands the leadership away, and reports whether the switch can follow. It waits for the source's retained
// logs, since a group must be in the shard that retains its logs.
func (r *Reassignment) prepareSource(now time.Duration) (isReady bool) {
	g := r.source
	if len(g.Shard.Indexes.Retained) > 0 || g.Replica.GetLeaderID() == 0 && now >= r.nextTransferAt {
		return false
	}
	if g.leadership != nil && now >= r.nextTransferAt {
		r.nextTransferAt = now + transferRetryDelay
		g.leadership.requireTransfer()
	}
	return !g.Replica.IsLeader() || len(g.Replica.ListVoters()) == 1
}

func (r *Reassignment) switchShards() (*Group, error) {
	source, target := r.source, r.Group
	if err := r.verifyCopy(); err != nil {
		return nil, err
	}
	wasLeader := source.Replica.IsLeader()
	source.reassignment, target.Shard.reassignment = nil, nil
	source.EndLeadership()
	target.Copies.Remove()
	target.Shard.insertGroup(target)
	target.Replica = source.Replica.Rehost(target.GetReplicaOptions())
	target.leaderCommit, target.hasCaughtUp, target.unacknowledged = source.leaderCommit, source.hasCaughtUp, source.unacknowledged
	target.OfferedTerm, target.NeedsSecondVoter, target.RecoveredReplicaID = source.OfferedTerm, source.NeedsSecondVoter, source.RecoveredReplicaID
	target.Shard.raftPosition = max(target.Shard.raftPosition, source.Shard.raftPosition)
	source.Remove(groupstate.New())
	target.hasUnsavedKeys = true
	target.Shard.disk.RequestCheckpoint(func() { target.hasUnsavedKeys = false })
	if wasLeader {
		target.Replica.Campaign()
	}
	return target, nil
}

// verifyCopy is a last check before the source's logs are dropped.
func (r *Reassignment) verifyCopy() error {
	source, logs, copied := r.source, r.source.Shard.Indexes.Logs, r.indexes.Logs
	if r.appliedIndex != source.Replica.GetAppliedIndex() || !slices.Equal(r.State.ListLogIDs(), source.State.ListLogIDs()) {
		return fmt.Errorf("the copy has %d logs at index %d, expected %d at index %d",
			len(r.State.Logs), r.appliedIndex, len(source.State.Logs), source.Replica.GetAppliedIndex())
	}
	for logID := range source.State.Logs {
		if copied.GetStartOffset(logID) > logs.GetStartOffset(logID) || copied.GetEndOffset(logID) != logs.GetEndOffset(logID) {
			return fmt.Errorf("the copy of log %d has the offsets %d to %d, expected %d to %d", logID,
				copied.GetStartOffset(logID), copied.GetEndOffset(logID), logs.GetStartOffset(logID), logs.GetEndOffset(logID))
		}
	}
	return nil
}

// Cancel drops the copy.
func (r *Reassignment) Cancel() {
	r.source.reassignment, r.Shard.reassignment = nil, nil
	r.backlog = nil
	r.Copies.Remove()
	r.replaceState(groupstate.New())
}

// ListLogIDs returns the logs of which the target may have records or keys.
func (r *Reassignment) ListLogIDs() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(append(r.State.ListLogIDs(), r.Copies.ListCopiedLogs()...))))
}

// GetMetadataVersion returns a version such that the queue creates no log of a tenant that was deleted up to it.
func (r *Reassignment) GetMetadataVersion() uint64 {
	return max(r.metadataVersion, r.State.MetadataVersion)
}

// findRetainPosition returns the position from which the copy and the queue refer to the WAL.
func (r *Reassignment) findRetainPosition() uint64 {
	return r.State.LimitToStaged(min(r.findQueuePosition(), r.Copies.GetPinnedPosition()))
}
