package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// attemptMarker and an attempt's ID end the headers of its append. Headers are not part of the
// digest, so the attempts of one key are duplicates of each other, yet the log shows which was stored.
var attemptMarker = []byte("\xf7attempt")

// model is what has been committed, as the first replica to apply it reported.
type model struct {
	tenants     []*tenant
	tenantsByID map[uint64]*tenant
	attempts    []*attempt // Indexed by ID.
	raft        raftHistory
	// applyingGroupID is the group of the last entry that any replica has applied.
	applyingGroupID uint32
	deferredAppends []deferredAppend
	sourceAppends   []deferredAppend // See observeSourceAppends.
	// hasQuorumRecovery is set after a recovery that can discard history.
	hasQuorumRecovery bool
	// salvagedArchiveID is in the metadata that the last recovery rebuilds. Its survivor may not have applied it.
	salvagedArchiveID string
	soleVoters        soleVoterHistory
	recoveries        recoveryHistory
}

func newModel() model {
	return model{tenantsByID: map[uint64]*tenant{}, soleVoters: soleVoterHistory{}, raft: raftHistory{
		appliedHashes: map[entryKey]uint64{}, sentHashes: map[entryKey]uint64{}, votes: map[entryKey]uint64{},
		leaders: map[entryKey]*process{}, candidates: map[entryKey]*process{},
	}}
}

// tenant is the model of one log.
type tenant struct {
	id                   uint64
	request              *fairlogv1.CreateTenantRequest
	isDeleted            bool   // Its deletion has been requested.
	isGone               bool   // Its deletion has been acknowledged, or its name is in use again.
	hasCancelRequest     bool   // A CancelMove has been sent.
	hasLostAppends       bool   // In a recovery.
	hasLostObjects       bool   // A random fault has removed some of its objects.
	hasDamagedArchive    bool   // A script has removed or damaged its objects.
	expectsChain         bool   // The last recovery is expected to keep archived or moved appends that its survivor lacks.
	expectsFences        bool   // The last recovery is expected to keep archived fences.
	contradictingGroupID uint32 // See isReplacedByCopy.
	completeTime         int64  // At the last recovery, the archive had every committed append below it.

	appends            []*storedAppend
	endOffset, endByte uint64
	keys               []*key
	streams            streamModel
	consumers          consumerModel
	// The start offset is at least observedStart, and trims explain at most requestedStart.
	observedStart, requestedStart uint64
	committedStart                uint64 // A replica has applied it outside a recovery. See observeCommits.

	leaderHint     uint32 // The clients' guess.
	scanRetryCount int
}

// key is the state of one idempotency key.
type key struct {
	name          []byte
	firstSentTime int64
	stored        *storedAppend
	isResolving   bool   // A ResolveKey has been sent.
	wasDiscarded  bool   // By a recovery.
	fenceToken    uint64 // The newest that a ResolveKey has returned.
}

// storedAppend is a committed append. Its envelope has no key and no body.
type storedAppend struct {
	record.Append
	attempt   *attempt
	logID     uint64 // Of the log that has committed it. Other logs can only import it.
	positions []record.StreamPosition
}

func (a *storedAppend) String() string {
	return fmt.Sprintf("attempt %d at offset %d", a.attempt.id, a.FirstOffset)
}

// attempt is one request to store a write.
type attempt struct {
	id          uint64
	write       *write
	sentTime    int64 // By the true wall clock.
	fenceToken  uint64
	syncedNodes uint64 // Bit set of the nodes that have synced it in their WAL.
	refusal     *fairlogv1.Failure
}

func (m *model) recordSynced(nodeID uint32, attemptIDs []uint64) {
	for _, id := range attemptIDs {
		if id < uint64(len(m.attempts)) { // A record boundary can split the ID of a copied append.
			m.attempts[id].syncedNodes |= 1 << nodeID
		}
	}
}

func (a *attempt) encodeHeaders() []byte {
	headers := map[string]string{"id": string(binary.LittleEndian.AppendUint64(slices.Clone(attemptMarker), a.id))}
	if a.write.headerBytes > 0 {
		headers["extra"] = string(make([]byte, a.write.headerBytes)) // findAttempt needs "id" to be the last.
	}
	return record.EncodeHeaders(headers)
}

func (m *model) findAttempt(envelope *record.Append) *attempt {
	headers, _ := record.SplitHeaders(envelope.Headers)
	return m.attempts[binary.LittleEndian.Uint64(headers[len(headers)-8:])]
}

// findAppendIndex returns the index of the append that contains offset, or len(t.appends).
func (t *tenant) findAppendIndex(offset uint64) int {
	return sort.Search(len(t.appends), func(index int) bool { return t.appends[index].GetEndOffset() > offset })
}

// isEqual reports whether envelope describes the append a.
func (a *storedAppend) isEqual(m *model, envelope *record.Append) bool {
	return m.findAttempt(envelope) == a.attempt && bytes.Equal(envelope.Key, a.attempt.write.key.name) && envelope.FirstOffset == a.FirstOffset &&
		envelope.FirstByte == a.FirstByte && envelope.CommitTime == a.CommitTime && envelope.Digest == a.Digest && envelope.RecordCount == a.RecordCount &&
		slices.Equal(envelope.ListStreamPositions(), a.positions)
}

// ObserveAppend implements shard.Observer.
func (s *simulation) ObserveAppend(tenantID uint64, envelope record.Append) {
	t := s.model.tenantsByID[tenantID]
	if s.model.hasQuorumRecovery && !s.isTenantGroup(t, s.model.applyingGroupID) {
		s.deferAppend(t, envelope)
		return
	}
	if (t.expectsChain || t.completeTime != 0) && s.isApplyingWholeLog() && t.isReplacedByCopy(&s.model, s.model.applyingGroupID, &envelope) {
		return
	}
	if index := t.findAppendIndex(envelope.FirstOffset); index < len(t.appends) {
		if !t.appends[index].isEqual(&s.model, &envelope) {
			s.fail(checkOrder, "tenant %d has two appends at offset %d: keys %s and %s", t.id, envelope.FirstOffset, t.appends[index].attempt.write.key.name, envelope.Key)
		}
		return
	}
	stored := &storedAppend{Append: envelope, attempt: s.model.findAttempt(&envelope), positions: envelope.ListStreamPositions()}
	current := s.metadata.GetTenant(t.id)
	if stored.logID = current.GetLogId(); current.GetTargetGroupId() == s.model.applyingGroupID {
		stored.logID = current.GetTargetLogId()
	}
	if t.expectsFences && (s.isApplyingWholeLog() || s.metadata.GetGroup(s.model.applyingGroupID).GetRecovery() != nil) {
		stored.attempt.write.key.fenceToken = 0 // The survivor has an append beyond the archive that may be uncommitted.
	}
	s.checkNewAppend(t, stored)
	s.checkNewVersions(t, stored)
	t.streams.addAppend(stored)
	t.endOffset, t.endByte = envelope.GetEndOffset(), envelope.FirstByte+uint64(envelope.GetStoredSize())
	stored.Key, stored.Headers = nil, bytes.Clone(envelope.Headers)
	t.appends, stored.attempt.write.key.stored = append(t.appends, stored), stored
}

// isTenantGroup reports whether groupID has t's current log, or an active target that t is redirected to.
func (s *simulation) isTenantGroup(t *tenant, groupID uint32) bool {
	current := s.metadata.GetTenant(t.id)
	if current.GetGroupId() == groupID || metadata.GetServingGroupID(current) != groupID {
		return current.GetGroupId() == groupID
	}
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		log := m.findLog(groupID, current.TargetLogId)
		return log != nil && log.Phase == groupstate.Active
	})
}

// findLog returns m's applied state of a log, or nil.
func (m *machine) findLog(groupID uint32, logID uint64) *groupstate.Log {
	if !m.process.isServing() || m.process.engine == nil || m.process.engine.GetGroupState(groupID) == nil {
		return nil
	}
	return m.process.engine.GetGroupState(groupID).Logs[logID]
}

// checkNewAppend checks an append at the moment of its commit.
func (s *simulation) checkNewAppend(t *tenant, stored *storedAppend) {
	a, w := stored.attempt, stored.attempt.write
	voterCount := min(placement.ReplicaCount, s.settings.nodeCount)
	if s.mayCommitOnOneDisk(s.model.applyingGroupID, a) {
		voterCount = 1
	}
	switch name := w.key.name; {
	case 2*bits.OnesCount64(a.syncedNodes) <= voterCount:
		s.fail(checkDurability, "key %s was committed while only the nodes in bit set %b had synced it", name, a.syncedNodes)
	case stored.FirstOffset != t.endOffset || stored.FirstByte != t.endByte:
		s.fail(checkOrder, "key %s is at offset %d, but tenant %d ends at %d", name, stored.FirstOffset, t.id, t.endOffset)
	case w.tenant != t || !bytes.Equal(stored.Key, name) || stored.Digest != w.digest || int(stored.RecordCount) != len(w.records):
		s.fail(checkOrder, "the append at offset %d of tenant %d differs from the request with key %s", stored.FirstOffset, t.id, name)
	case len(t.appends) > 0 && stored.CommitTime < t.appends[len(t.appends)-1].CommitTime:
		s.fail(checkOrder, "the commit time of tenant %d decreases at offset %d", t.id, stored.FirstOffset)
	case w.hasExpectedOffset && w.expectedOffset != stored.FirstOffset:
		s.fail(checkOrder, "key %s has expected_offset %d, but is stored at %d", name, w.expectedOffset, stored.FirstOffset)
	case w.predecessor != nil && w.predecessor.key.stored == nil:
		s.fail(checkIssueOrder, "key %s is stored ahead of its after_key %s", name, w.predecessor.key.name)
	case w.key.stored != nil:
		s.fail(checkIdempotency, "key %s is stored at offsets %d and %d", name, w.key.stored.FirstOffset, stored.FirstOffset)
	case a.refusal != nil:
		s.fail(checkRefusal, "an attempt of key %s is stored after its refusal: %v", name, a.refusal)
	case a.fenceToken < w.key.fenceToken:
		s.fail(checkResolution, "key %s is stored with fence token %d, after ResolveKey returned NOT_STORED with token %d", name, a.fenceToken, w.key.fenceToken)
	}
}

// mayBeTrimmed reports whether a trim or the tenant's retention can have dropped a.
func (s *simulation) mayBeTrimmed(t *tenant, a *storedAppend) bool {
	return a.GetEndOffset() <= t.requestedStart || s.mayBeBeyondRetention(t, a)
}

func (s *simulation) mayBeBeyondRetention(t *tenant, a *storedAppend) bool {
	age, sizeBytes := t.request.RetentionAge.AsDuration(), t.request.RetentionBytes
	return sizeBytes > 0 && t.endByte-a.FirstByte > sizeBytes || age > 0 && a.attempt.sentTime < s.getWallTime()-int64(age)
}

// mayBeExpired reports whether the tenant is allowed to have forgotten k.
func (s *simulation) mayBeExpired(t *tenant, k *key) bool {
	if age := t.request.MaxKeyAge.AsDuration(); age > 0 {
		return k.firstSentTime < s.getWallTime()-int64(age)
	}
	return k.firstSentTime < s.getWallTime()-int64(metadata.MinKeyRetention) && (k.stored == nil || s.mayBeTrimmed(t, k.stored))
}
