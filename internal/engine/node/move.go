package node

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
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
	target     *tenant
	source     *metadatapb.Tenant
	copiedTime int64 // The keys up to this commit time have been copied in this term.
	roundCount int
	seal       bool
}

// startMoves starts the moves into this group that the metadata lists.
func (l *leadership) startMoves() {
	for _, record := range l.node.metadata.GetMovingTenants() {
		if record.TargetGroupId != l.group.id || l.moves[record.TargetLogId] != nil || len(l.moves) >= maxGroupMoves {
			continue
		}
		m := &move{target: l.getTenant(record, record.TargetLogId), source: record}
		l.moves[record.TargetLogId] = m
		if !m.target.exists {
			m.target.phase = groupstate.Importing
			m.target.ensureLog()
		}
		m.runRound()
	}
}

// isActive reports whether the move should go on, and otherwise forgets it.
func (m *move) isActive() bool {
	t := m.target
	if t.closed == nil && t.node.metadata.GetTenant(t.record.Id).GetTargetLogId() == t.logID {
		return true
	}
	delete(t.leadership.moves, t.logID)
	return false
}

// retryRound starts again once all that the move has proposed is applied.
func (m *move) retryRound() {
	m.target.node.loop.After(moveRetryDelay, func() {
		if m.isActive() {
			m.target.leadership.confirmProposals(func(failure *fairlogv1.Failure) {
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
	t, n := m.target, m.target.node
	if !m.isActive() {
		return
	}
	if t.phase == groupstate.Active {
		completion := &metadatapb.CompleteMove{TenantId: t.record.Id, TargetLogId: t.logID}
		n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CompleteMove{CompleteMove: completion}}, func(*fairlogv1.Failure) { m.retryRound() })
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_PREPARE_MOVE, GroupId: m.source.GroupId, TenantId: t.record.Id, LogId: m.source.LogId, Seal: m.seal}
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
			offset: t.endOffset, sinceTime: m.copiedTime, sink: m,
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
	t := m.target
	m.copiedTime = source.LastTime
	if source.Phase != groupstate.Sealed {
		m.roundCount++
		m.seal = elapsed < shortRoundTime || m.roundCount >= maxMoveRounds && elapsed < longRoundTime
		m.runRound()
		return
	}
	m.propose([]*moveStep{{add: func(batch groupstate.Batch) groupstate.Batch {
		t.phase = groupstate.Active
		return batch.Trim(t.logID, source.Start).Activate(t.logID, source)
	}}}, func(ok bool) {
		if ok {
			m.runRound()
		} else {
			m.retryRound()
		}
	})
}

// moveStep is a part of a move that waits for credit.
type moveStep struct {
	item   admission.Item
	target *tenant
	add    func(groupstate.Batch) groupstate.Batch
	done   func(*fairlogv1.Failure) // Set in the last step of a proposal.
	// publishedUploadID is set in the step that publishes an upload.
	publishedUploadID uint64
}

// addToBatch implements admittable.
func (s *moveStep) addToBatch() bool {
	t, l := s.target, s.target.leadership
	if t.closed != nil {
		delete(l.moves, t.logID)
		if s.publishedUploadID != 0 { // Its staged chunks would pin the WAL until the term ends.
			l.batch = l.batch.AbortUpload(s.publishedUploadID)
		}
		return false
	}
	l.batch = s.add(l.batch)
	if s.done != nil {
		l.whenBatchApplied(s.done)
	}
	return true
}

// propose queues steps, and calls done once the last is applied. If the leadership ends first, it may never call done.
func (m *move) propose(steps []*moveStep, done func(ok bool)) {
	// Low space must not keep a sealed tenant unavailable, or stop the steps without data, which trim the copy.
	spaceLevel := m.target.leadership.spaceLevel
	hasSpace := spaceLevel == storage.SpaceAvailable || spaceLevel == storage.SpaceLow && m.seal || steps[0].item.Cost == 0
	if !m.isActive() || !hasSpace {
		done(false)
		return
	}
	steps[len(steps)-1].done = func(failure *fairlogv1.Failure) { done(failure == nil) }
	for _, step := range steps {
		step.item.Owner, step.target = step, m.target
		step.item.Cost += fairlogv1.AppendCost
		m.target.share.EnqueueChunk(&step.item)
	}
}

func (m *move) skipTo(start logstore.Boundary, done func(bool)) {
	t := m.target
	m.propose([]*moveStep{{add: func(batch groupstate.Batch) groupstate.Batch {
		t.endOffset, t.endByte = start.Offset, start.Byte
		return batch.Trim(t.logID, start)
	}}}, done)
}

func (m *move) storeKeys(page []byte, done func(bool)) {
	m.propose([]*moveStep{{
		item: admission.Item{Cost: len(page)},
		add:  func(batch groupstate.Batch) groupstate.Batch { return batch.ImportKeys(m.target.logID, page) },
	}}, done)
}

func (m *move) storeAppends(_ []byte, appends []record.Append, done func(bool)) {
	t, l := m.target, m.target.leadership
	var steps []*moveStep
	addStep := func(cost int, add func(groupstate.Batch) groupstate.Batch) {
		steps = append(steps, &moveStep{item: admission.Item{Cost: cost}, add: add})
	}
	for index := range appends {
		stored := &appends[index]
		if stored.BodyBytes <= fairlogv1.MaxChunkBytes {
			addStep(stored.GetStoredSize(), func(batch groupstate.Batch) groupstate.Batch {
				t.advanceEnd(stored)
				return batch.AppendStored(t.logID, stored)
			})
			continue
		}
		l.lastUploadID++
		uploadID := l.lastUploadID
		for data := range slices.Chunk(stored.Body, fairlogv1.MaxChunkBytes) {
			addStep(len(data), func(batch groupstate.Batch) groupstate.Batch { return batch.StageChunk(uploadID, data) })
		}
		steps = append(steps, &moveStep{publishedUploadID: uploadID, add: func(batch groupstate.Batch) groupstate.Batch {
			t.advanceEnd(stored)
			return batch.Publish(t.logID, uploadID, stored)
		}})
	}
	m.propose(steps, done)
}

// servePrepareMove runs at the source. It answers with the log's state once a checkpoint holds its keys.
func (l *leadership) servePrepareMove(request *peerpb.Request, respond responder) {
	n, g := l.node, l.group
	record := n.metadata.GetTenant(request.TenantId)
	failure := l.checkCommitting()
	if record.GetLogId() != request.LogId || record.GetGroupId() != g.id {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d does not know log %d in group %d", n.id, request.LogId, g.id)
	}
	if failure != nil {
		respond(nil, failure)
		return
	}
	t := l.getTenant(record, request.LogId)
	t.ensureLog()
	if request.Seal && t.phase == groupstate.Active {
		t.close(t.refuseAsMoving())
		t.phase, l.batch = groupstate.Sealed, l.batch.Seal(t.logID)
	}
	l.confirmProposals(func(failure *fairlogv1.Failure) {
		log := g.state.Logs[request.LogId]
		if failure != nil || log == nil {
			respond(nil, failure)
			return
		}
		response := &peerpb.Response{Log: log.Encode(nil), ReplicaId: g.replica.GetID()}
		n.store.RequestCheckpoint(func() { respond(response, nil) })
	})
}
