package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	checkArchive Check = "archive"

	archiveAuditPeriod = 2 * time.Second
	// archiveTimeout exceeds the longest life of a pack, at any drawn interval.
	archiveTimeout = 150 * time.Second
)

// bucketView reads the bucket without faults or delays.
type bucketView struct {
	*simulation
	archive *archive.Archive
	packed  map[uint64][]archive.Part // By tenant ID.
}

func (s *simulation) getArchiveID() string {
	return cmp.Or(s.metadata.GetArchiveID(), s.model.salvagedArchiveID)
}

func (s *simulation) openBucketView() *bucketView {
	v := &bucketView{s, archive.Open(&s.bucket.Memory, s.getArchiveID(), 1<<10), map[uint64][]archive.Part{}}
	names, err := v.archive.ListAllPacks()
	v.requireReadable(err)
	for _, name := range names {
		parts, err := v.archive.ReadParts(name)
		v.requireReadable(err)
		for _, part := range parts {
			v.packed[part.TenantId] = append(v.packed[part.TenantId], part)
		}
	}
	return v
}

func (v *bucketView) requireReadable(err error) {
	if err != nil {
		v.fail(checkArchive, "%v", err)
	}
}

func (s *simulation) listObjects(directory string) []string {
	names, err := objectstore.ListAll(&s.bucket.Memory, s.metadata.GetArchiveID()+"/"+directory)
	mustSucceed(err)
	return names
}

func (s *simulation) listSegments(t *tenant) []string {
	return s.listObjects(fmt.Sprintf("tenants/%d/", t.id))
}

// listReplicaLogs returns the applied state of a tenant's log on each running node.
func (s *simulation) listReplicaLogs(record *metadatapb.Tenant) (logs []*groupstate.Log) {
	for _, m := range s.listMachines() {
		if !m.process.isServing() || m.isForeign {
			continue
		}
		if state := m.process.engine.GetGroupState(record.GetGroupId()); state != nil && state.Logs[record.GetLogId()] != nil {
			logs = append(logs, state.Logs[record.LogId])
		}
	}
	return logs
}

func (v *bucketView) findHistory(t *tenant) *archive.History {
	history, err := v.archive.FindHistory(v.metadata.GetTenant(t.id), v.packed[t.id])
	v.requireReadable(err)
	v.requireReadable(history.IncludeEarlierFences(hashSecret[:]))
	return history
}

// restoreTenant reads what a restore would, compares the appends with the model, and returns the log and its keys.
func (v *bucketView) restoreTenant(t *tenant) (groupstate.Log, map[keyindex.Hash]keyindex.Value) {
	return v.restoreHistory(t, v.findHistory(t))
}

func (v *bucketView) restoreHistory(t *tenant, history *archive.History) (groupstate.Log, map[keyindex.Hash]keyindex.Value) {
	keys, endOffset := map[keyindex.Hash]keyindex.Value{}, history.Log.Start.Offset
	addKey := func(hash keyindex.Hash, value keyindex.Value) bool {
		if value.CommitTime > history.Log.LastTime || value.FirstOffset+uint64(value.RecordCount) > history.Log.EndOffset {
			v.fail(checkArchive, "the bucket has the key %+v of tenant %d, beyond its log %+v", value, t.id, history.Log)
		}
		if value.CommitTime > keys[hash].CommitTime {
			keys[hash] = value
		}
		return false
	}
	for block, err := range history.IterateBlocks(0) {
		if v.requireReadable(err); block.Start == nil {
			page, err := v.archive.ReadKeyPage(block)
			if err == nil && page != nil && !keyindex.IsStreamsPage(page) {
				_, _, err = keyindex.FilterPage(page, addKey)
			}
			v.requireReadable(err)
			continue
		}
		_, appends, redaction, err := v.archive.ReadAppendsAndRedaction(block)
		v.requireReadable(err)
		firstOffset := block.End.Offset
		if len(appends) > 0 {
			firstOffset = appends[0].FirstOffset
		}
		if firstOffset > max(block.Start.Offset, history.Log.Start.Offset) {
			v.fail(checkArchive, "a redaction of tenant %d has removed offset %d, which its log %+v retains", t.id, firstOffset-1, history.Log)
		}
		if !redaction.IsPermittedBy(&history.Log) {
			v.fail(checkArchive, "redaction %+v of tenant %d has removed a key that its log %+v retains", redaction, t.id, history.Log)
		}
		v.checkAppends(checkArchive, t, firstOffset, appends)
		for _, stored := range t.appends[t.findAppendIndex(firstOffset):][:len(appends)] {
			addKey(t.hashKey(stored.attempt.write.key), stored.getKeyValue())
		}
		endOffset = max(endOffset, block.End.Offset)
	}
	if endOffset != history.Log.EndOffset {
		v.fail(checkArchive, "the blocks of tenant %d end at offset %d, expected %d", t.id, endOffset, history.Log.EndOffset)
	}
	return history.Log, keys
}

func (t *tenant) hashKey(k *key) keyindex.Hash {
	return keyindex.NewHasher(hashSecret).MakeKey(t.id, k.name).Hash
}

// isRefusedUntilFirstSegment reports whether an epoch has discarded the objects of t, no replica has recorded the segment
// that replaces them, and a restore fails.
func (v *bucketView) isRefusedUntilFirstSegment(t *tenant, logs []*groupstate.Log) bool {
	record := v.metadata.GetTenant(t.id)
	hasSegment := func(log *groupstate.Log) bool { return log.GetArchive().Head.LogEpoch == metadata.GetLogEpoch(record) }
	if !slices.ContainsFunc(record.Epochs, (*metadatapb.LogEpoch).GetNeedsSegment) || slices.ContainsFunc(logs, hasSegment) {
		return false
	}
	history, err := v.archive.FindHistory(record, v.packed[t.id])
	if err != nil {
		return errors.Is(err, archive.ErrGap)
	}
	endOffset, err := history.FindUnreplacedEnd(v.packed[t.id])
	v.requireReadable(err)
	return history.Log.EndOffset < endOffset
}

// auditArchive verifies that the bucket has all that any replica takes it to have.
func (s *simulation) auditArchive() {
	if s.metadata.GetArchiveID() == "" {
		return
	}
	v := s.openBucketView()
	v.checkRestorableAppends()
	ends, err := v.archive.ReadLogEnds()
	v.requireReadable(err)
	for _, t := range s.listLiveTenants() {
		record := s.metadata.GetTenant(t.id)
		logs := s.listReplicaLogs(record)
		isRecovering := record.GetSurvivingVersion() != 0 || s.metadata.GetGroup(record.GetGroupId()).GetRecovery() != nil
		if len(logs) == 0 || isRecovering || t.hasDamagedArchive {
			continue
		}
		if t.hasLostObjects {
			v.auditIncompleteArchive(t)
			continue
		}
		if v.isRefusedUntilFirstSegment(t, logs) {
			continue
		}
		restored, _ := v.restoreTenant(t)
		v.requireReadable(v.findHistory(t).CheckEnds(ends[t.id]))
		v.compareArchivedStreams(t)
		for _, log := range logs {
			s.checkArchivedConsumers(t, restored.Consumers, log.GetArchive().Uploaded.KeyTime)
			if uploaded := log.GetArchive().Uploaded; restored.EndOffset < uploaded.End.Offset ||
				restored.LastTime < uploaded.KeyTime {
				s.fail(checkArchive, "a restore of tenant %d gives %+v, but a replica has recorded %+v", t.id, restored, uploaded)
			}
			if localStart := log.GetLocalStart().Offset; localStart > max(log.Start.Offset, restored.Start.Offset) {
				chain := archive.Chain{Archive: v.archive, TenantID: t.id, Head: log.Archive.Head}
				_, err := chain.FindBlocks(logstore.BoundaryLimit{Offset: localStart - 1})
				v.requireReadable(err)
			}
		}
	}
}

func (s *simulation) waitForArchive() {
	if s.hasArchive() {
		s.waitUntil(checkArchive, archiveTimeout, func() string {
			s.advance(s.settings.archive.Interval)
			return s.findUnarchivedChange()
		})
	}
}

// compareArchive waits until the bucket is current, and verifies that a restore would give the model's logs and keys.
func (s *simulation) compareArchive() {
	s.advance(maxLateUploadDelay)
	s.waitForArchive()
	s.auditArchive()
	v := s.openBucketView()
	catalog, err := v.archive.ReadCatalog()
	v.requireReadable(err)
	isEqual := func(a, b *metadatapb.Tenant) bool { return a.String() == b.String() }
	if expected := s.metadata.Snapshot().Tenants; !slices.EqualFunc(catalog.GetTenants(), expected, isEqual) {
		s.fail(checkArchive, "the catalog has the tenants %v, expected %v", catalog.GetTenants(), expected)
	}
	for _, t := range s.listLiveTenants() {
		log, keys := v.restoreTenant(t)
		if log.EndOffset != t.endOffset || log.Start.Offset < t.observedStart {
			s.fail(checkArchive, "a restore of tenant %d gives %+v, expected offsets %d to %d", t.id, log, t.observedStart,
				t.endOffset)
		}
		s.checkStartOffset(t, log.Start.Offset)
		s.checkRestoredConsumers(t, log.Consumers)
		v.compareArchivedStreams(t)
		s.checkRestoredKeys(t, keys, math.MaxInt64)
	}
}

// findUnarchivedChange describes a change that the bucket lacks, or an object of a deleted tenant.
func (s *simulation) findUnarchivedChange() string {
	if obstacle := s.findUnfinishedWork(); obstacle != "" {
		return obstacle
	}
	for _, group := range s.metadata.GetGroups() {
		leader := s.findLeader(group.Id)
		if leader == nil {
			return fmt.Sprintf("group %d has no leader", group.Id)
		}
		if report := leader.process.engine.GetReport().Archive; report.LagSeconds > 0 || report.Error != "" {
			return fmt.Sprintf("node %d reports {%v}", leader.id, report)
		}
	}
	if unerased := s.metadata.ListUnerased(metadata.ArchiveNodeID); len(unerased) > 0 {
		return fmt.Sprintf("the archive has not confirmed the erasure of %v", unerased)
	}
	v := s.openBucketView()
	for _, t := range s.model.tenants {
		if s.metadata.GetTenant(t.id) != nil || s.model.hasQuorumRecovery { // A recovery can lose a tenant, whose objects then stay.
			continue
		}
		if len(s.listSegments(t)) > 0 || v.packed[t.id] != nil {
			return fmt.Sprintf("the bucket has an object of the deleted tenant %d", t.id)
		}
	}
	return ""
}
