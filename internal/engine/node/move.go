package node

import (
	"maps"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	maxGroupMoves = 2
	// A move seals its source after a round that took less than shortRoundTime, or less than longRoundTime after
	// maxMoveRounds. The tenant is unavailable for about as long as that round took.
	longRoundTime  = 2 * time.Second
	shortRoundTime = 200 * time.Millisecond
	maxMoveRounds  = 8
	moveRetryDelay = 200 * time.Millisecond
)

// move copies a tenant into this group, as bulk work of that tenant. The source keeps serving until
// the last round, which seals it. The metadata then switches the tenant to the new log.
type move struct {
	leadership *leadership
	target     leader.Import
	source     *metadatapb.Tenant
	copiedTime int64 // The keys up to this commit time have been copied in this term.
	roundCount int
	seal       bool
}

// startMoves starts the moves into this group that the metadata lists.
func (l *leadership) startMoves() {
	maps.DeleteFunc(l.moves, func(_ uint64, m *move) bool { return !m.target.IsOpen() })
	for _, record := range l.node.metadata.GetMovingTenants() {
		if record.TargetGroupId != l.group.id || l.moves[record.TargetLogId] != nil || len(l.moves) >= maxGroupMoves {
			continue
		}
		m := &move{leadership: l, target: l.OpenImport(record), source: record}
		l.moves[record.TargetLogId] = m
		m.runRound()
	}
}

// retryRound starts again once all that the move has proposed is applied.
func (m *move) retryRound() {
	m.leadership.node.loop.After(moveRetryDelay, func() {
		if m.target.IsOpen() {
			m.leadership.ConfirmProposals(func(failure *fairlogv1.Failure) {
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
	n := m.leadership.node
	if !m.target.IsOpen() {
		return
	}
	if m.target.IsActivated() {
		completion := &metadatapb.CompleteMove{TenantId: m.source.Id, TargetLogId: m.source.TargetLogId}
		n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CompleteMove{CompleteMove: completion}}, func(*fairlogv1.Failure) { m.retryRound() })
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_PREPARE_MOVE, GroupId: m.source.GroupId, TenantId: m.source.Id, LogId: m.source.LogId, Seal: m.seal}
	n.callLeader(request, n.loop.Now()+fetchTimeout, func(_ uint32, response *peerpb.Response) {
		reader := codec.NewReader(response.Log)
		source := groupstate.DecodeLog(&reader)
		if response.Failure != nil || reader.Err() != nil {
			m.retryRound()
			return
		}
		m.seal = m.seal || source.Phase == groupstate.Sealed // By an earlier leader.
		startedAt := n.loop.Now()
		(&logCopy{
			node: n, groupID: m.source.GroupId, replicaID: response.ReplicaId, logID: m.source.LogId, target: source,
			offset: m.target.GetEndOffset(), sinceTime: m.copiedTime, sink: m,
			done: func(ok, _ bool) {
				if !ok {
					m.retryRound()
					return
				}
				m.finishRound(source, n.loop.Now()-startedAt)
			},
		}).copyRecords()
	})
}

func (m *move) finishRound(source *groupstate.Log, elapsed time.Duration) {
	m.copiedTime = source.LastTime
	if source.Phase != groupstate.Sealed {
		m.roundCount++
		m.seal = elapsed < shortRoundTime || m.roundCount >= maxMoveRounds && elapsed < longRoundTime
		m.runRound()
		return
	}
	m.target.Activate(source, func(ok bool) {
		if ok {
			m.runRound()
		} else {
			m.retryRound()
		}
	})
}

// hasSpace reports whether the move may store data. Low space must not keep a sealed tenant unavailable.
func (m *move) hasSpace() bool {
	level := m.leadership.GetSpaceLevel()
	return level == storage.SpaceAvailable || level == storage.SpaceLow && m.seal
}

func (m *move) skipTo(start logstore.Boundary, done func(bool)) { m.target.SkipTo(start, done) }

func (m *move) storeKeys(page []byte, done func(bool)) {
	if !m.hasSpace() {
		done(false)
		return
	}
	m.target.StoreKeys(page, done)
}

func (m *move) storeAppends(_ []byte, appends []record.Append, done func(bool)) {
	if !m.hasSpace() {
		done(false)
		return
	}
	m.target.StoreAppends(appends, done)
}

// servePrepareMove runs at the source. It answers with the log's state once a checkpoint holds its keys.
func (l *leadership) servePrepareMove(request *peerpb.Request, respond responder) {
	n, g := l.node, l.group
	record := n.metadata.GetTenant(request.TenantId)
	if record.GetLogId() != request.LogId || record.GetGroupId() != g.id {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not know log %d in group %d", n.id, request.LogId, g.id))
		return
	}
	l.PrepareExport(record, request.Seal, func(log *groupstate.Log, failure *fairlogv1.Failure) {
		if failure != nil || log == nil {
			respond(nil, failure)
			return
		}
		response := &peerpb.Response{Log: log.Encode(nil), ReplicaId: g.replica.GetID()}
		n.store.RequestCheckpoint(func() { respond(response, nil) })
	})
}
