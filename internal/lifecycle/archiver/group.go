package archiver

import (
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// archivedKeyBytes is about the size of a key in a page.
const archivedKeyBytes = 32

// Term is this node's term as the leader of a group.
type Term interface {
	AddCommands(commands groupstate.Batch, done func(*fairlogv1.Failure))
	CheckCommitting() *fairlogv1.Failure
	ConfirmReads(done func(*fairlogv1.Failure))
	DetachLog(log *groupstate.Log) *groupstate.Log
	GetElapsed() int64
	GetSpaceLevel() storage.SpaceLevel
	// IsArchivable reports whether a log is the current one of its tenant, and nothing that ends it has been proposed.
	IsArchivable(logID uint64) bool
}

// Group archives the logs of one group during one leader term.
type Group struct {
	service    *Service
	id         uint32
	termNumber uint64
	term       Term
	state      *groupstate.State // Applied.
	startedAt  time.Duration
	hasEnded   bool

	trackers         map[uint64]*tracker // By log ID.
	nextScanAt       time.Duration
	nextRoundAt      time.Duration
	nextExpiryAt     time.Duration
	nextFullExpiryAt time.Duration
	// nextRollbackAt bounds the frequency of suspectRollback.
	nextRollbackAt time.Duration
	listedNonces   map[uint64]uint64 // By tenant ID, the last location at which recordUnarchivedTenants has listed it.
	isListing      bool
	// excessBytes is what the logs had pending beyond one full segment each, at the last scan.
	excessBytes int
	// overdueBytes is what the logs with a lag of overdueIntervals had pending then.
	overdueBytes int
	// pendingBytes is what all logs had pending then, if isScanned.
	pendingBytes int
	isScanned    bool

	endList     endList
	packs       packCollector
	coordinator *coordinator // Set in the metadata group.
}

// objectKind selects one of the two ways in which a log is uploaded.
type objectKind int

const (
	kindPack objectKind = iota
	kindSegment
	kindCount
)

func (k objectKind) getProgress(log *groupstate.Log) groupstate.Progress {
	if k == kindPack {
		return log.GetArchive().Uploaded
	}
	return log.GetArchive().Chained
}

// estimatePendingBytes returns the size of what the objects of kind k lack of log.
func (k objectKind) estimatePendingBytes(log *groupstate.Log) int {
	return estimateBytesAfter(k.getProgress(log).End, log)
}

func estimateBytesAfter(end logstore.Boundary, log *groupstate.Log) int {
	start := groupstate.SelectLater(end, log.Start)
	return int(log.EndByte - start.Byte + min((start.Offset-end.Offset)*archivedKeyBytes, start.Byte-end.Byte))
}

// tracker is the leader's knowledge of one log's uploads.
type tracker struct {
	logID       uint64
	log         *groupstate.Log
	scannedByte uint64 // Log.EndByte at the last scan.
	retryAt     int64  // The elapsed clock before which a failed segment is not repeated.
	// expired is Archive.Chained at the last deletion of expired segments.
	expired groupstate.Progress
	// locationCheck is accessed through updateLocationCheck.
	locationCheck *locationCheck
	chain         chainState

	// By objectKind:
	isQueued, isUploading [kindCount]bool
	// coveredAt is a value of the elapsed clock up to which every change is uploaded, or 0 if none is known.
	coveredAt [kindCount]int64
	exports   [kindCount]*keyExport // Continues in the next object.
}

// StartGroup begins to archive a group, whose leader this node is in termNumber.
func (s *Service) StartGroup(groupID uint32, termNumber uint64, term Term, state *groupstate.State) *Group {
	g := &Group{service: s, id: groupID, termNumber: termNumber, term: term, state: state, trackers: map[uint64]*tracker{}}
	g.listedNonces = map[uint64]uint64{}
	if g.startedAt = s.config.Loop.Now(); groupID == metadata.GroupID {
		g.coordinator = &coordinator{Service: s, group: g, peerJobs: map[uint32]*peerJobs{}}
	}
	s.groups = append(s.groups, g)
	return g
}

// End must precede the end of the Term. No entry names the uploads in progress, and slow ones are canceled.
func (g *Group) End() {
	s := g.service
	g.hasEnded = true
	s.groups = slices.DeleteFunc(s.groups, func(other *Group) bool { return other == g })
	s.uploads.removeGroup(g)
}

// Tick starts the work that is due.
func (g *Group) Tick(now time.Duration) {
	s := g.service
	if s.config.Bucket == nil || now < g.nextScanAt || g.term.CheckCommitting() != nil {
		return
	}
	g.nextScanAt = now + s.config.Interval/scansPerInterval
	if g.coordinator != nil {
		g.coordinator.startDueWork(now)
		return
	}
	isRound := now >= g.nextRoundAt
	if isRound {
		g.nextRoundAt = now + eventloop.AddJitter(s.config.Random, s.config.Interval/roundsPerInterval)
	}
	g.scanLogs(isRound)
	if isRound && s.acceptsLogs() {
		g.recordUnarchivedTenants()
		g.storeLogEnds(now)
		g.collectPacks(now)
		g.deleteExpiredSegments(now)
	}
	s.startUploads()
	s.startVerifications()
}

func (g *Group) isArchivable(t *tracker) bool { return !g.hasEnded && g.term.IsArchivable(t.logID) }

// scanLogs queues the segments that are due. In a round it also queues a pack, and drops old local copies.
func (g *Group) scanLogs(isRound bool) {
	s, elapsed := g.service, g.term.GetElapsed()
	maps.DeleteFunc(g.trackers, func(logID uint64, t *tracker) bool { return g.state.Logs[logID] != t.log })
	var packedIDs []uint64
	pendingBytes := 0
	g.excessBytes, g.overdueBytes = 0, 0
	for _, logID := range g.state.ListLogIDs() {
		t := g.trackers[logID]
		if t == nil {
			t = &tracker{logID: logID, log: g.state.Logs[logID]}
			g.trackers[logID], t.scannedByte = t, t.log.EndByte
		}
		s.uploads.rate.appendedBytes += t.log.EndByte - max(t.scannedByte, t.log.Start.Byte)
		t.scannedByte = t.log.EndByte
		for kind := range kindCount {
			if t.log.Phase != groupstate.Importing && kind.getProgress(t.log).Covers(t.log) { // An import can bring changes of any age.
				t.coveredAt[kind] = elapsed
			}
		}
		g.excessBytes += max(kindSegment.estimatePendingBytes(t.log)-s.getObjectBytes(), 0)
		pendingBytes += kindPack.estimatePendingBytes(t.log)
		if t.hasPending(kindPack) && t.getPendingAge(kindPack, elapsed) >= overdueIntervals*s.config.Interval {
			g.overdueBytes += kindPack.estimatePendingBytes(t.log)
		}
		g.queueVerification(t)
		if g.isSegmentDue(t, elapsed) && !t.isUploading[kindSegment] && elapsed >= t.retryAt && g.isArchivable(t) {
			s.uploads.addRequest(g, kindSegment, t)
		}
		if isRound && g.isUploadDue(t, elapsed) && !s.hasSegmentBytes(t) && !s.needsLocationSegment(t) {
			packedIDs = append(packedIDs, logID)
		}
		if isRound {
			g.queueChainCheck(t)
		}
	}
	g.recordPendingBytes(pendingBytes)
	s.uploads.addRequest(g, kindPack, g.sortByFileOrder(packedIDs)...)
}

// hasPending reports whether the objects of kind lack a change of an active log.
func (t *tracker) hasPending(kind objectKind) bool {
	return t.log.Phase == groupstate.Active && !kind.getProgress(t.log).Covers(t.log)
}

// getCoveredTime returns a commit time that no such change precedes.
func (t *tracker) getCoveredTime(kind objectKind) int64 {
	progress := kind.getProgress(t.log)
	coveredTime := progress.KeyTime
	if progress.End.Offset < t.log.EndOffset {
		coveredTime = min(coveredTime, progress.End.PreviousCommitTime)
	}
	return max(coveredTime, t.log.FirstTime)
}

// getPendingAge returns an upper bound of the age of the oldest such change, on the elapsed clock.
func (t *tracker) getPendingAge(kind objectKind, elapsed int64) time.Duration {
	return time.Duration(elapsed - max(t.coveredAt[kind], t.log.Timeline.FindElapsed(t.getCoveredTime(kind))))
}

// measureAge returns the age of a commit time of log by the cluster's time, or 0 for a commitTime of 0.
func (s *Service) measureAge(log *groupstate.Log, commitTime int64) time.Duration {
	if commitTime == 0 {
		return 0
	}
	return time.Duration(log.Timeline.Cuts.FindCommitTime(s.config.Host.GetClusterUnixNano()) - commitTime)
}

// isUploadDue reports whether the bucket lacks a change that is one interval old.
func (g *Group) isUploadDue(t *tracker, elapsed int64) bool {
	return t.hasPending(kindPack) && t.getPendingAge(kindPack, elapsed) >= g.service.config.Interval
}

// hasSegmentBytes reports whether a log's chain lacks enough to be worth the price of a request.
func (s *Service) hasSegmentBytes(t *tracker) bool {
	return kindSegment.estimatePendingBytes(t.log) >= min(minSegmentBytes, s.getObjectBytes()/2)
}

// fillsSegment reports whether a log's chain lacks at least a whole object.
func (s *Service) fillsSegment(t *tracker) bool {
	return kindSegment.estimatePendingBytes(t.log) >= s.getObjectBytes()
}

// lacksEpoch reports whether the head of a log's chain is from before a recovery. Until a segment follows, a restore
// takes the objects of that epoch, which can have a trim that the recovery has undone.
// It is also true for a log without a chain whose packs an epoch has discarded.
func (g *Group) lacksEpoch(log *groupstate.Log) bool {
	if log.Phase != groupstate.Active || log.Archive == nil {
		return false
	}
	head, tenant := log.Archive.Head, g.service.config.Metadata.GetTenant(log.TenantID)
	needsHead := head.Sequence != 0 || slices.ContainsFunc(tenant.GetEpochs(), (*metadatapb.LogEpoch).GetNeedsSegment)
	return needsHead && head.LogEpoch < metadata.GetLogEpoch(tenant)
}

// needsNewHead reports whether a log needs a segment even if that is empty.
func (g *Group) needsNewHead(t *tracker) bool {
	return g.lacksEpoch(t.log) || t.getRepair() != nil || g.service.needsKeyExport(t) ||
		t.log.Phase == groupstate.Active && g.service.needsLocationSegment(t)
}

func (g *Group) isSegmentDue(t *tracker, elapsed int64) bool {
	s := g.service
	if s.fillsSegment(t) || s.hasSegmentBytes(t) && g.isUploadDue(t, elapsed) || g.needsNewHead(t) || s.needsFirstSegment(t) {
		return true
	}
	isFlushed := t.coveredAt[kindSegment] < max(g.packs.flushedAt, t.chain.flushedAt)
	maxDelay := maxSegmentDelayIntervals * s.config.Interval
	if g.term.GetSpaceLevel() != storage.SpaceAvailable { // A few live appends keep a whole file, and a copy needs space.
		maxDelay = collectionIntervals * s.config.Interval
	}
	return t.hasPending(kindSegment) && (isFlushed || t.getPendingAge(kindSegment, elapsed) >= maxDelay)
}

// measureLag returns the age of the oldest change that the bucket lacks, and the size of those changes.
func (g *Group) measureLag() (lag time.Duration, sizeBytes uint64) {
	if g.coordinator != nil {
		return g.coordinator.measureLag(), 0
	}
	lag, sizeBytes = g.service.measureLogs(g.state, g.trackers, g.term.GetElapsed())
	for _, log := range g.state.Logs {
		if g.lacksEpoch(log) {
			lag = max(lag, g.service.config.Loop.Now()-g.startedAt, 1)
		}
	}
	if len(g.findUnlistedTenants()) > 0 { // A restore would refuse them.
		lag = max(lag, 1)
	}
	return lag, sizeBytes
}

// isCurrentLog includes a sealed log, which has its tenant's last changes until its move has ended.
func (s *Service) isCurrentLog(logID uint64, log *groupstate.Log) bool {
	return log.Phase == groupstate.Active || log.Phase == groupstate.Sealed && s.config.Metadata.GetTenantByLog(logID).GetLogId() == logID
}

// measureLogs is measureLag for the records and keys of state. trackers may lack any log.
func (s *Service) measureLogs(state *groupstate.State, trackers map[uint64]*tracker, elapsed int64) (lag time.Duration, sizeBytes uint64) {
	for logID, log := range state.Logs {
		isCurrent := s.isCurrentLog(logID, log)
		if s.needsEarlierBucket(logID, log) { // The bucket can lack any of its objects.
			lag = max(lag, time.Duration(elapsed-log.Timeline.FindElapsed(log.FirstTime)), s.measureAge(log, log.FirstTime), 1)
		}
		if !isCurrent || kindPack.getProgress(log).Covers(log) {
			continue
		}
		t := trackers[logID]
		if t == nil {
			t = &tracker{log: log}
		}
		if t.coveredAt[kindPack] == 0 { // The elapsed clock omits the time during which all replicas were stopped.
			lag = max(lag, s.measureAge(log, t.getCoveredTime(kindPack)))
		}
		lag, sizeBytes = max(lag, t.getPendingAge(kindPack, elapsed)), sizeBytes+uint64(kindPack.estimatePendingBytes(log))
	}
	return lag, sizeBytes
}
