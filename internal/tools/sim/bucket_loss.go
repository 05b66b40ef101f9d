package sim

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// checkLastCopy verifies that no replica evicts a record whose segment the bucket has lost.
const checkLastCopy Check = "last-copy"

// bucketLoss is what the fault "lost objects" has removed.
type bucketLoss struct {
	segments []lostSegment
	// isConfirmed has the names of the objects that a node has synced, which it does once it has read a segment's manifest.
	isConfirmed map[string]bool
}

type lostSegment struct {
	archive.Part
	name    string // In the bucket.
	content []byte
}

func hasOffset(part archive.Part, offset uint64) bool {
	blocks := part.AppendBlocks
	return len(blocks) > 0 && blocks[0].Start.GetOffset() <= offset && offset < part.EndOffset
}

// loseObjects removes random segments and packs, or each tenant's newest segments.
func (s *simulation) loseObjects(*machine) bool {
	if s.metadata.GetArchiveID() == "" {
		return false
	}
	v, chance, newestCount := s.openBucketView(), drawElement(s.random, 0, 0.03, 0.3), 1+s.random.IntN(5)
	names, err := v.archive.ListAllPacks()
	mustSucceed(err)
	names = slices.DeleteFunc(names, func(string) bool { return !s.drawChance(chance) })
	for _, t := range s.listLiveTenants() {
		for index, name := range s.listSegments(t) {
			if isSelected := chance == 0 && index < newestCount || s.drawChance(chance); isSelected && !strings.Contains(name, "backup") {
				names = append(names, fmt.Sprintf("tenants/%d/%s", t.id, name))
			}
		}
	}
	for _, name := range names {
		parts, err := v.archive.ReadParts(name)
		v.requireReadable(err)
		for _, part := range parts {
			s.model.tenantsByID[part.TenantId].hasLostObjects = true
		}
		fullName := s.metadata.GetArchiveID() + "/" + name
		if strings.HasPrefix(name, "tenants/") {
			content, err := s.bucket.GetSuffix(fullName, math.MaxInt32)
			mustSucceed(err)
			s.bucket.loss.segments = append(s.bucket.loss.segments, lostSegment{parts[0], fullName, content})
		}
		s.writeTrace("the bucket loses %s", name)
		mustSucceed(s.bucket.Delete(fullName))
	}
	return len(names) > 0
}

// checkGapFailure verifies that a read is refused only for the records of lost segments, which failure names.
func (s *simulation) checkGapFailure(t *tenant, failure *fairlogv1.Failure) {
	s.counts["read in a gap"]++
	for offset := failure.FirstOffset; offset < failure.EndOffset; offset++ {
		isLost := slices.ContainsFunc(s.bucket.loss.segments, func(lost lostSegment) bool { return lost.TenantId == t.id && hasOffset(lost.Part, offset) })
		if stored := t.appends[t.findAppendIndex(offset)]; !isLost && !s.mayBeTrimmed(t, stored) {
			s.fail(checkRead, "%v names offset %d of tenant %d, which no lost segment has", failure, offset, t.id)
		}
	}
}

// checkLastCopies requires a segment for each evicted record. A lost one counts if a confirmation can have preceded its loss.
func (v *bucketView) checkLastCopies(t *tenant) {
	var parts []archive.Part
	for _, name := range v.listSegments(t) {
		segmentParts, err := v.archive.ReadParts(fmt.Sprintf("tenants/%d/%s", t.id, name))
		v.requireReadable(err)
		parts = append(parts, segmentParts...)
	}
	for _, lost := range v.bucket.loss.segments {
		if lost.TenantId == t.id && v.bucket.loss.isConfirmed[lost.name] {
			parts = append(parts, lost.Part)
		}
	}
	var startOffset, localStartOffset uint64
	for _, log := range v.listReplicaLogs(v.metadata.GetTenant(t.id)) {
		startOffset, localStartOffset = max(startOffset, log.Start.Offset), max(localStartOffset, log.GetLocalStart().Offset)
	}
	for offset := startOffset; offset < localStartOffset; {
		index := slices.IndexFunc(parts, func(part archive.Part) bool { return hasOffset(part, offset) })
		stored := t.appends[t.findAppendIndex(offset)]
		switch {
		case index >= 0:
			offset = parts[index].EndOffset
		case v.mayBeTrimmed(t, stored):
			offset = stored.GetEndOffset()
		default:
			v.fail(checkLastCopy, "offset %d of tenant %d was evicted, although no segment with it has been confirmed", offset, t.id)
		}
	}
}

// findRestoreError returns the error with which a restore refuses t.
func (v *bucketView) findRestoreError(t *tenant) error {
	ends, err := v.archive.ReadLogEnds()
	mustSucceed(err)
	history, err := v.archive.FindHistory(v.metadata.GetTenant(t.id), v.packed[t.id])
	if err != nil {
		return err
	}
	for _, err := range history.IterateBlocks(0) {
		if err != nil {
			return err
		}
	}
	return history.CheckEnds(ends[t.id])
}

// auditIncompleteArchive verifies that a restore of t either fails, or returns a state that lacks no record and no key.
func (v *bucketView) auditIncompleteArchive(t *tenant) {
	v.checkLastCopies(t)
	history, err := v.archive.FindHistoryAboveGaps(v.metadata.GetTenant(t.id), v.packed[t.id])
	v.requireReadable(err)
	log, keys := v.restoreHistory(t, history)
	if v.settings.hasStreams {
		v.compareRestoredStreams(t, history)
	}
	if err := v.findRestoreError(t); err != nil {
		v.counts["refused restore"]++
		return
	}
	if history.Loss != nil {
		v.fail(checkArchive, "a restore of tenant %d succeeds, although %v", t.id, history.Loss)
	}
	v.checkStartOffset(t, log.Start.Offset)
	v.checkRestoredKeys(t, keys, history.GetCompleteTime())
}

// checkRestoredKeys verifies that keys has the appends and fences up to completeTime.
func (s *simulation) checkRestoredKeys(t *tenant, keys map[keyindex.Hash]keyindex.Value, completeTime int64) {
	for _, k := range t.keys {
		actual := keys[t.hashKey(k)]
		isRestored := k.fenceToken > uint64(completeTime) || actual.RecordCount == 0 && uint64(actual.CommitTime) >= k.fenceToken
		if k.stored != nil {
			isRestored = actual == k.stored.getKeyValue() || k.stored.CommitTime > completeTime
		}
		if !isRestored && !s.mayBeExpired(t, k) {
			s.fail(checkArchive, "a restore of tenant %d gives %+v for the key %+v", t.id, actual, k)
		}
	}
}

var trimAdvicePattern = regexp.MustCompile(`trim it to offset (\d+): .*? of tenant \\"([^"]*)\\"`)

// closeGaps copies the lost segments back, or makes the trims that the status advises, until every tenant can be restored.
func (s *simulation) closeGaps() {
	isDamaged := func(t *tenant) bool { return t.hasLostObjects }
	if !slices.ContainsFunc(s.listLiveTenants(), isDamaged) {
		return
	}
	s.waitUntil(checkArchive, archiveTimeout, s.findStoppedUpload)
	if s.drawChance(0.5) {
		s.recordEvent("copy of the lost segments", 0)
		for _, lost := range s.bucket.loss.segments {
			if s.metadata.GetTenant(lost.TenantId) != nil {
				mustSucceed(s.bucket.Memory.Put(lost.name, lost.content))
			}
		}
	}
	s.waitUntil(checkArchive, 4*archiveTimeout, func() string {
		s.advance(archiveAuditPeriod)
		s.makeAdvisedTrims()
		v := s.openBucketView()
		for _, t := range s.listLiveTenants() {
			if err := v.findRestoreError(t); err != nil {
				return fmt.Sprintf("a restore of tenant %d fails: %v", t.id, err)
			}
			if restored := v.findHistory(t).Log; restored.EndOffset < t.endOffset {
				return fmt.Sprintf("a restore of tenant %d ends at offset %d, expected %d", t.id, restored.EndOffset, t.endOffset)
			}
		}
		return s.findUnarchivedChange()
	})
	for _, t := range s.model.tenants {
		t.hasLostObjects = false
	}
}

// findStoppedUpload describes a log whose last append no upload has. A gap must not stop the uploads.
func (s *simulation) findStoppedUpload() string {
	s.advance(s.settings.archive.Interval)
	for _, t := range s.listLiveTenants() {
		for _, log := range s.listReplicaLogs(s.metadata.GetTenant(t.id)) {
			if actual := log.GetArchive().Uploaded.End.Offset; actual < t.endOffset {
				return fmt.Sprintf("tenant %d is uploaded up to offset %d, expected %d", t.id, actual, t.endOffset)
			}
		}
	}
	return ""
}

func (s *simulation) makeAdvisedTrims() {
	offsets := map[string]uint64{}
	for _, m := range s.listMachines() {
		if !m.process.isServing() {
			continue
		}
		if match := trimAdvicePattern.FindStringSubmatch(m.process.engine.GetReport().GetArchive().GetError()); match != nil {
			offsets[match[2]], _ = strconv.ParseUint(match[1], 10, 64)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		record := s.metadata.GetTenantByName(name)
		if leader := s.findLeader(record.GetGroupId()); record != nil && leader != nil {
			s.recordEvent("trim of a gap", leader.id)
			s.sendTrim(route{machine: leader, timeout: archiveAuditPeriod}, s.model.tenantsByID[record.Id], offsets[name], func(*fairlogv1.Failure) {})
		}
	}
}
