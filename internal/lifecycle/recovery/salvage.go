package recovery

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// A recovered history starts beyond every index and term that the lost one can have reached.
	skippedIndexCount = 1 << 32
	skippedTermCount  = 1 << 28

	// maxMissingSegmentCount puts the head of a chain with a gap above the missing segments, which a search then finds if they return.
	maxMissingSegmentCount = 1 << 20

	readBytes  = 1 << 20
	readWeight = 8
)

// SkipLostHistory returns the position at which a group continues whose survivor has reached last. It is random,
// because the lost history can include an earlier recovery from the same position.
func SkipLostHistory(last replica.Position, random *rand.Rand) replica.Position {
	return replica.Position{
		Term:  last.Term + skippedTermCount + random.Uint64N(skippedTermCount),
		Index: last.Index + skippedIndexCount + random.Uint64N(skippedIndexCount),
	}
}

// Salvage makes the applied state of a dissolved replica describe what its node stores. The two differ during a
// catch-up or a move: copied records and keys can be ahead of the state, keys ahead of the records, and
// a snapshot frees trimmed records first. A Salvage can be repeated after an error or a crash.
type Salvage struct {
	Indexes *groupstate.Indexes
	State   *groupstate.State
	// Tenants are those whose current log is in the group.
	Tenants []*metadatapb.Tenant
	// GetTenant returns the record whose epochs select a tenant's archived objects, or nil if it has been deleted.
	GetTenant func(tenantID uint64) *metadatapb.Tenant
	// CopiedLogIDs are the logs that uninstalled snapshots have added data to.
	CopiedLogIDs []uint64
	// CopiedTrimOffsets has, by log ID, trims that those snapshots show to be committed.
	CopiedTrimOffsets map[uint64]uint64
	Archive           Archive // Nil if the cluster has none.
	// CommittedOffsets has, by log ID, the offset below which the log's records are known to be committed.
	// Run raises its values.
	CommittedOffsets map[uint64]uint64
	// GetKeyExpiryTime returns the latest commit time below which a leader can have forgotten keys of a tenant.
	GetKeyExpiryTime func(tenantID uint64) int64
	// RequestCheckpoint calls done once the key index has flushed all its keys.
	RequestCheckpoint func(done func())
	// KeptFenceTimes is set by Run. It has, by log ID, a commit time up to which the log has the fences of the packs.
	KeptFenceTimes map[uint64]int64

	// results replaces State.Logs only at the end, so that a repeated Salvage starts from the same state.
	results map[uint64]*groupstate.Log

	packedParts map[uint64][]archive.Part // By tenant ID.
}

// Run needs a checkpoint of all keys. It calls done on the event loop.
func (s *Salvage) Run(done func(error)) {
	logs := map[uint64]*groupstate.Log{}
	for _, tenant := range s.Tenants {
		s.limitToEpochEnd(tenant)
		log, isCopied := s.State.Logs[tenant.LogId], slices.Contains(s.CopiedLogIDs, tenant.LogId)
		isLost := log == nil && !isCopied && s.Archive == nil
		if isLost || metadata.IsRestoring(tenant) { // An unfinished restore starts again.
			continue
		}
		if log == nil {
			log = &groupstate.Log{TenantID: tenant.Id, KeyHasher: metadata.NewKeyHasher(tenant), FirstEpochAlias: tenant.FirstEpochAlias}
		}
		logs[tenant.LogId] = log
	}
	for _, logID := range append(s.State.ListLogIDs(), s.CopiedLogIDs...) {
		switch log := s.State.Logs[logID]; {
		case logs[logID] != nil || s.Indexes.Retained[logID] != nil:
		case log != nil && log.Phase == groupstate.Importing && StoresWholeLog(s.Indexes.Logs, logID, log):
			s.Indexes.Retained[logID] = s.State.DetachLog(logID) // The move's source can be lost too.
		default:
			s.Indexes.DropLog(logID)
		}
	}
	s.State.Logs, s.results, s.KeptFenceTimes = logs, map[uint64]*groupstate.Log{}, map[uint64]int64{}
	if s.Archive == nil || len(logs) == 0 {
		s.salvageLogs(s.State.ListLogIDs(), done)
		return
	}
	s.Archive.ListPackedParts(s.Tenants, func(parts map[uint64][]archive.Part, err error) {
		if s.packedParts = parts; err != nil {
			done(err)
		} else {
			s.salvageLogs(s.State.ListLogIDs(), done)
		}
	})
}

// limitToEpochEnd follows the adoption of the archive's later epochs. Their logs can have other records than the survivor
// from the end of its own epoch on, so those need the archive's confirmation. A trim or an eviction of them would prevent it.
func (s *Salvage) limitToEpochEnd(tenant *metadatapb.Tenant) {
	if tenant.LogSearch == nil || tenant.LogSearch.EpochEndOffset == nil {
		return
	}
	logID, endOffset := tenant.LogId, tenant.LogSearch.GetEpochEndOffset()
	s.CommittedOffsets[logID] = min(s.CommittedOffsets[logID], endOffset)
	if log := s.State.Logs[logID]; log != nil && log.GetLocalStart().Offset > endOffset {
		delete(s.State.Logs, logID)
		s.Indexes.DropLog(logID)
	}
}

func (s *Salvage) salvageLogs(logIDs []uint64, done func(error)) {
	if len(logIDs) == 0 {
		s.State.Logs, s.State.DeferredFences = s.results, nil
		for _, logID := range s.State.ListLogIDs() {
			s.Indexes.Logs.Trim(logID, s.results[logID].GetLocalStart().Offset)
		}
		done(nil)
		return
	}
	l := &logSalvage{Salvage: s, id: logIDs[0], log: *s.State.Logs[logIDs[0]], done: func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.salvageLogs(logIDs[1:], done)
	}}
	l.adoptStart()
}

// logSalvage works on a copy of a log's state, so that a checkpoint never has half of the result.
type logSalvage struct {
	*Salvage
	id   uint64
	log  groupstate.Log
	done func(error)

	localStart     logstore.Boundary // Of the appends that the node stores.
	lacksChain     bool              // The applied state may not name the segments with the appends below localStart.
	lacksKeys      bool
	hasResetFloors bool
	// firstCopiedTime is the commit time of the copied append at localStart, or 0. A copy may not know the time before it.
	firstCopiedTime int64
	suffixKeys      map[keyindex.Hash]bool // Set by checkSuffix.
}

func (l *logSalvage) adoptStart() {
	logs := l.Indexes.Logs
	logs.FindBoundary(l.id, logstore.BoundaryLimit{Offset: logs.GetStartOffset(l.id)}, func(start logstore.Boundary, err error) {
		if err != nil {
			l.done(err)
			return
		}
		isImporting := l.log.Phase == groupstate.Importing
		l.localStart, l.lacksKeys = start, isImporting || start.Offset > l.log.EndOffset
		l.lacksChain = isImporting || l.log.EndOffset == 0 || start.Offset > l.log.GetLocalStart().Offset
		if start.Offset > l.log.EndOffset {
			l.log.EndOffset, l.log.EndByte = start.Offset, start.Byte
		}
		l.adoptRecords()
	})
}

// adoptRecords extends the log by the copied appends, which were committed, and puts their keys.
func (l *logSalvage) adoptRecords() {
	endOffset := l.Indexes.Logs.GetEndOffset(l.id)
	if l.log.EndOffset >= endOffset {
		l.adoptChain()
		return
	}
	l.Indexes.Logs.Read(l.id, l.log.EndOffset, endOffset, readBytes, readWeight, func(data []byte, err error) {
		var appends []record.Append
		if err == nil {
			appends, err = record.SplitVerified(data)
		}
		if err != nil {
			l.done(err)
			return
		}
		for index := range appends {
			stored := &appends[index]
			l.log.EndOffset, l.log.EndByte = stored.GetEndOffset(), stored.FirstByte+uint64(stored.GetStoredSize())
			if stored.FirstOffset == l.localStart.Offset {
				l.firstCopiedTime = stored.CommitTime
			}
			l.State.AdvanceTime(&l.log, stored.CommitTime)
			l.Indexes.PutKeys(l.id, &l.log, stored)
		}
		l.adoptRecords()
	})
}

// raiseLastTime ignores a commitTime that the log's timeline covers, because AdvanceTime would reset the ages of its last span.
func (l *logSalvage) raiseLastTime(commitTime int64) {
	if commitTime > l.log.LastTime || l.log.Timeline.IsEmpty() {
		l.State.AdvanceTime(&l.log, commitTime)
	}
}

// adoptLocalStart explains the appends that a copy has skipped or freed, and that the archive does not show to be trimmed or
// evicted. They count as trimmed only if a snapshot has that trim, or it deletes no archived record. Otherwise they are
// evicted, and the leader reports the segments that the chain lacks.
func (l *logSalvage) adoptLocalStart() {
	state := l.log.GetArchive()
	if l.log.Start.Offset >= state.Chained.End.Offset || l.CopiedTrimOffsets[l.id] >= l.localStart.Offset {
		l.log.Start = l.localStart
		return
	}
	if state.LocalStart = l.localStart; state.Chained.End.Offset < l.localStart.Offset {
		epoch := max(state.Head.LogEpoch, metadata.GetLogEpoch(l.GetTenant(l.log.TenantID)))
		state.Head, state.Chained.End = groupstate.SegmentID{LogEpoch: epoch, Sequence: state.Head.Sequence + maxMissingSegmentCount}, l.localStart
	}
	l.log.Archive = &state
}

// adoptTrim follows the last source of the log.
func (l *logSalvage) adoptTrim() {
	start := l.log.Start
	if l.localStart.Offset > l.log.GetLocalStart().Offset {
		start = l.localStart
		l.adoptLocalStart()
	}
	if l.Indexes.Keys.HasStreams(l.id) { // No floors replace the entries below the horizon that follows.
		l.log.InitializeExpiryLimit()
	}
	if l.lacksKeys && start.Offset > 0 && start.Offset >= l.localStart.Offset { // A copy omits expired keys, and learns the horizon only at its end.
		horizon := max(start.PreviousCommitTime, l.firstCopiedTime)
		if start.Offset == l.log.EndOffset {
			horizon = max(horizon, l.log.LastTime) + 1
		}
		if horizon = min(horizon, l.GetKeyExpiryTime(l.log.TenantID)); horizon > l.log.KeyHorizon {
			l.log.KeyHorizon, l.log.KeyHorizonDate = horizon, 0
		}
	}
	if l.log.Archive != nil { // The lost members can have replaced the packs by segments that the recovery discards.
		l.log.Archive = new(*l.log.Archive)
		l.log.Archive.Uploaded = l.log.Archive.Chained
	}
	l.discardLaterKeys(keyindex.SurvivingLog{EndOffset: l.log.EndOffset, LastTime: max(l.log.LastTime, l.localStart.PreviousCommitTime)}, nil)
}

// discardLaterKeys keeps the key of a lost append from naming the offset that another append is about to get.
func (l *logSalvage) discardLaterKeys(surviving keyindex.SurvivingLog, cursor []byte) {
	sinceTime := l.State.Logs[l.id].LastTime + 1
	// A move fills a log out of time order, and copied keys can precede the times of a deposed leader.
	if l.log.Phase == groupstate.Importing || slices.Contains(l.CopiedLogIDs, l.id) {
		sinceTime = 0
	}
	l.Indexes.Keys.Export(l.id, sinceTime, cursor, readBytes, func(page, nextCursor []byte, err error) {
		if err == nil && len(page) > 0 {
			var lastTime int64
			lastTime, err = l.Indexes.Keys.DiscardKeysFrom(l.id, page, l.log.EndOffset)
			resetTime, needsRestore, resetErr := l.Indexes.Keys.ResetLaterFloors(l.id, page, surviving)
			l.raiseLastTime(max(lastTime, resetTime))
			l.hasResetFloors, err = l.hasResetFloors || needsRestore, cmp.Or(err, resetErr)
		}
		switch {
		case err != nil:
			l.done(err)
		case len(nextCursor) > 0:
			l.discardLaterKeys(surviving, nextCursor)
		case l.hasResetFloors:
			l.RequestCheckpoint(l.restoreFloors) // It must see the archive's backups, and none that has been discarded.
		default:
			l.putFences(l.State.DeferredFences[l.id])
		}
	})
}

func (l *logSalvage) restoreFloors() {
	l.Indexes.Keys.RestoreStreamFloors(l.id, func(lastTime int64, err error) {
		if err != nil {
			l.done(err)
			return
		}
		l.raiseLastTime(lastTime)
		l.putFences(l.State.DeferredFences[l.id])
	})
}

// putFences omits the fences whose keys have an append, and ends the log's salvage.
func (l *logSalvage) putFences(fences []groupstate.DeferredFence) {
	if len(fences) == 0 {
		l.log.ResetFields(groupstate.Recovery)
		l.log.RecordFence(l.log.LastTime)
		l.results[l.id] = &l.log
		l.done(nil)
		return
	}
	key := l.log.MakeKey(l.Indexes.Hasher, fences[0].Key)
	l.Indexes.Keys.Load(l.id, key, func(value keyindex.Value, isFound bool, err error) {
		if err != nil {
			l.done(err)
			return
		}
		if !isFound || value.RecordCount == 0 || value.CommitTime < l.log.KeyHorizon {
			l.Indexes.Keys.Put(l.id, key, keyindex.Value{CommitTime: fences[0].CommitTime})
		}
		l.putFences(fences[1:])
	})
}
