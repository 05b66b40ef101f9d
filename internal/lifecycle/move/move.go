// Package move moves tenants into a group that this node leads. Its Balancer starts moves by load.
package move

import (
	"maps"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// maxGroupMoves does not hold back a committed move, whose tenant may be unavailable until it ends.
	maxGroupMoves = 2
	// A move seals its source after a round that took less than shortRoundTime, or less than longRoundTime after
	// maxMoveRounds. The tenant is unavailable for about as long as that round and its preparation took.
	longRoundTime  = 2 * time.Second
	shortRoundTime = 200 * time.Millisecond
	maxMoveRounds  = 8
	moveRetryDelay = 200 * time.Millisecond
	// readOnlyRetryDelay is long because each round requests a checkpoint at the source.
	readOnlyRetryDelay = 3 * time.Second
	// A round with less than minLimitedRoundBytes is not long because of the tenant's rate.
	minLimitedRoundBytes = 2 << 20
	// prepareTimeout allows for a checkpoint at the source.
	prepareTimeout = 10 * time.Second
	// completionTimeout is the wait for the metadata leader, which may be dead, before CompleteMove is repeated.
	completionTimeout = 800 * time.Millisecond
)

// Host is what moves need from their node.
type Host interface {
	CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response))
	ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure))
	CopyLog(round logcopy.Copy, sink logcopy.Sink, done func(ok bool))
	// ReserveMoveMemory reports whether the node can run another move beside those of all its Sets. That must then start.
	ReserveMoveMemory() bool
}

// Set is the moves into one group during one leader term.
type Set struct {
	groupID    uint32
	leadership *leader.Leadership
	loop       eventloop.Loop
	metadata   *metadata.State
	host       Host
	moves      map[uint64]*move // By target log ID.
}

// NewSet returns a Set without moves.
func NewSet(groupID uint32, leadership *leader.Leadership, loop eventloop.Loop, state *metadata.State, host Host) *Set {
	return &Set{groupID: groupID, leadership: leadership, loop: loop, metadata: state, host: host, moves: map[uint64]*move{}}
}

// Count returns the number of moves in progress.
func (s *Set) Count() int { return len(s.moves) }

// AwaitsShortRound reports whether the move into targetLogID has run maxMoveRounds, and its latest was too long for a seal.
func (s *Set) AwaitsShortRound(targetLogID uint64) bool {
	m := s.moves[targetLogID]
	return m != nil && m.roundCount >= maxMoveRounds && m.lastRoundTime >= m.getMaxLastRoundTime()
}

// move copies a tenant into this group, as bulk work of that tenant. The source keeps serving until
// the last round, which seals it. From format version 3, the metadata redirects the tenant before that round, and the
// target serves from its activation, so the tenant never waits for the metadata group. CompleteMove then frees the source.
type move struct {
	set           *Set
	target        leader.Import
	source        *metadatapb.Tenant
	copiedTime    int64 // The keys up to this commit time have been copied in this term.
	roundCount    int
	roundBytes    int // The records that this round has copied.
	lastRoundTime time.Duration
	seal          bool
	// minPrepareTime is the shortest time in which the source has answered a PREPARE_MOVE, which takes a checkpoint.
	minPrepareTime time.Duration

	keyProgress      *metadatapb.KeyProgress // Of the last round that copied several pages of keys, or nil.
	savedKeyProgress *metadatapb.KeyProgress // The last one that this term has proposed.
}

// StartListed starts the moves into this group that the metadata lists.
func (s *Set) StartListed() {
	maps.DeleteFunc(s.moves, func(_ uint64, m *move) bool { return !m.target.IsOpen() })
	for _, record := range s.metadata.GetMovingTenants() {
		isCommitted := record.Move != nil && !record.Move.Cancelable
		// A move of format version 1 has no state, and its release can have sealed it without regard to memory.
		if record.TargetGroupId != s.groupID || s.moves[record.TargetLogId] != nil || !s.leadership.IsMoveSaved(record) ||
			!isCommitted && (len(s.moves) >= maxGroupMoves || record.Move != nil && !s.host.ReserveMoveMemory()) {
			continue
		}
		m := &move{set: s, target: s.leadership.OpenImport(record), source: record, keyProgress: record.Move.GetKeyProgress(), minPrepareTime: prepareTimeout}
		s.moves[record.TargetLogId] = m
		m.runRound()
	}
}

// retryRound starts again once all that the move has proposed is applied.
func (m *move) retryRound() {
	m.set.loop.After(moveRetryDelay, func() {
		if m.target.IsOpen() {
			m.set.leadership.ConfirmProposals(func(failure *fairlogv1.Failure) {
				if failure != nil {
					m.retryRound()
				} else {
					m.runRound()
				}
			})
		}
	})
}

func (m *move) runRound() {
	loop, host := m.set.loop, m.set.host
	if !m.target.IsOpen() {
		return
	}
	if m.target.IsActivated() {
		m.proposeCompletion()
		return
	}
	current := m.set.metadata.GetTenant(m.source.Id)
	if metadata.IsRedirected(current) {
		if m.set.metadata.GetGroup(m.source.GroupId).Recovery != nil {
			m.endRedirection()
			return
		}
		m.seal = true
	}
	if current.Move.GetSealForbiddenVersion() != 0 { // The next commit of the move permits it again.
		m.seal = false
	}
	request := &peerpb.Request{
		Method: peerpb.Request_PREPARE_MOVE, GroupId: m.source.GroupId, TenantId: m.source.Id, LogId: m.source.LogId, Seal: m.seal,
		Version: current.SurvivingVersion,
	}
	requestedAt := loop.Now()
	host.CallLeader(request, requestedAt+prepareTimeout, func(_ uint32, response *peerpb.Response) {
		source, err := groupstate.DecodeLog(response.Log, response.Timeline)
		if response.Failure != nil || err != nil {
			m.retryRound()
			return
		}
		m.seal = m.seal || source.Phase == groupstate.Sealed    // By an earlier leader.
		if !m.seal && m.set.leadership.CheckWritable() != nil { // A sealed tenant would be unavailable during the wait.
			loop.After(readOnlyRetryDelay, m.runRound)
			return
		}
		startedAt := loop.Now()
		m.minPrepareTime = min(m.minPrepareTime, startedAt-requestedAt)
		m.roundBytes, m.target.IsSourceSealed = 0, m.seal
		round := logcopy.Copy{
			GroupID: m.source.GroupId, ReplicaID: response.ReplicaId, BootID: response.BootId, LogID: m.source.LogId,
			TenantID: m.source.Id, Target: source, Offset: m.target.GetEndOffset(), SinceTime: m.findCopiedTime(),
		}
		copiedTime, isResumed := m.resumeKeys(&round)
		host.CopyLog(round, m, func(ok bool) {
			if !ok {
				m.retryRound()
				return
			}
			if m.copiedTime = copiedTime; isResumed {
				m.runRound()
			} else {
				m.finishRound(source, loop.Now()-startedAt)
			}
		})
	})
}

func (m *move) proposeCompletion() {
	retryOnce := sync.OnceFunc(m.retryRound)
	m.set.host.ProposeMetadata(metadata.NewMoveCompletion(m.source), func(*fairlogv1.Failure) { retryOnce() })
	m.set.loop.After(completionTimeout, retryOnce)
}

// endRedirection lets the recovery of the source continue. The target is not active. Once its group has committed the
// metadata with that recovery, no leader has activated the target or will.
func (m *move) endRedirection() {
	m.set.leadership.CommitMetadata(func(failure *fairlogv1.Failure) {
		if failure != nil || m.target.IsActivated() {
			m.retryRound()
			return
		}
		m.set.host.ProposeMetadata(metadata.NewRedirectionEnd(m.source), func(*fairlogv1.Failure) { m.retryRound() })
	})
}

func (m *move) finishRound(source *groupstate.Log, elapsed time.Duration) {
	if source.Phase != groupstate.Sealed {
		m.saveKeyProgress()
		m.prepareNextRound(elapsed)
		return
	}
	m.target.Activate(groupstate.Move, source, func(ok bool) {
		if ok {
			m.runRound()
		} else {
			m.retryRound()
		}
	})
}

// getMaxLastRoundTime returns the bound of a round after which the move seals its source, from maxMoveRounds on. On slow disks
// no round is short, and a seal interrupts the tenant for minPrepareTime in any case. Balance is not worth that.
func (m *move) getMaxLastRoundTime() time.Duration {
	if state := m.set.metadata.GetTenant(m.source.Id).GetMove(); state.GetCause() != "" && state.Cancelable {
		return longRoundTime
	}
	return max(longRoundTime, m.minPrepareTime)
}

// prepareNextRound follows a round of elapsed duration in which the source was not sealed.
func (m *move) prepareNextRound(elapsed time.Duration) {
	isOvertaking := m.roundCount == 0 || elapsed < longRoundTime || elapsed < m.lastRoundTime*3/4 ||
		m.roundBytes < minLimitedRoundBytes
	m.roundCount++
	m.lastRoundTime = elapsed
	isLastRound := elapsed < shortRoundTime || m.roundCount >= maxMoveRounds && elapsed < m.getMaxLastRoundTime()
	state := m.set.metadata.GetTenant(m.source.Id).GetMove()
	update := &metadatapb.UpdateMove{TargetLogId: m.source.TargetLogId}
	switch {
	case !m.target.IsOpen():
		return
	case state == nil || !isLastRound && isOvertaking: // A move of format version 1 has no state.
		m.seal = isLastRound
		m.runRound()
		return
	case isLastRound:
		update.Change = &metadatapb.UpdateMove_Commit{Commit: true}
	case state.Cause != "" && state.Cancelable: // Balance is not worth a limit on the tenant.
		update.Change = &metadatapb.UpdateMove_Cancel{Cancel: true}
	default: // Each further round then takes half as long as the last.
		update.Change = &metadatapb.UpdateMove_LimitRate{LimitRate: uint64(float64(m.roundBytes) / elapsed.Seconds() / 2)}
	}
	command := &metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}}
	m.set.host.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
		if failure != nil {
			m.retryRound()
			return
		}
		m.seal = isLastRound
		m.runRound()
	})
}

// hasSpace reports whether the move may store data. Low space must not keep a sealed tenant unavailable.
func (m *move) hasSpace() bool {
	level := m.set.leadership.GetSpaceLevel()
	return level == storage.SpaceAvailable || level == storage.SpaceLow && m.seal
}

func (m *move) SkipTo(start logstore.Boundary, done func(bool)) { m.target.SkipTo(start, done) }

func (m *move) StoreKeys(page []byte, done func(bool)) {
	if !m.hasSpace() {
		done(false)
		return
	}
	m.target.StoreKeys(page, done)
}

func (m *move) StoreAppends(data []byte, appends []record.Append, done func(bool)) {
	if !m.hasSpace() {
		done(false)
		return
	}
	m.roundBytes += len(data)
	m.target.StoreAppends(appends, done)
}
