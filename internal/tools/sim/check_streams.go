package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const checkStreams Check = "streams"

// checkNewVersions checks an append, which the model lacks, at the moment of its commit.
func (s *simulation) checkNewVersions(t *tenant, stored *storedAppend) {
	w := stored.attempt.write
	for _, name := range slices.Sorted(maps.Keys(w.expectedVersions)) {
		if actual := uint64(len(t.streams[name])); actual != w.expectedVersions[name] {
			s.fail(checkStreams, "key %s expects version %d of stream %s, but is stored at version %d", w.key.name, w.expectedVersions[name], name, actual)
		}
	}
	var expected []record.StreamPosition
	addedCounts := map[string]int{}
	for _, name := range w.streams {
		addedCounts[name]++
		expected = append(expected, record.StreamPosition{Name: name, Version: uint64(len(t.streams[name]) + addedCounts[name])})
	}
	if !slices.Equal(stored.positions, expected) {
		s.fail(checkStreams, "key %s of tenant %d is stored with the versions %v, expected %v", w.key.name, t.id, stored.positions, expected)
	}
}

// isTrueMismatch reports whether the log has had the versions of failure at one moment since floor, and w expects others.
func (t *tenant) isTrueMismatch(w *write, floor logBounds, failure *fairlogv1.Failure) bool {
	minOffset, maxOffset := floor.endOffset, t.endOffset
	for name := range w.expectedVersions {
		version, isListed := failure.CurrentVersions[name]
		appends := t.streams[name]
		if !isListed || version > uint64(len(appends)) {
			return false
		}
		if version > 0 {
			minOffset = max(minOffset, appends[version-1].GetEndOffset())
		}
		if version < uint64(len(appends)) {
			maxOffset = min(maxOffset, appends[version].FirstOffset)
		}
	}
	return minOffset <= maxOffset && len(failure.CurrentVersions) == len(w.expectedVersions) && !maps.Equal(failure.CurrentVersions, w.expectedVersions)
}

func (s *simulation) checkStreamRead(t *tenant, request nodeapi.ReadRequest, floor logBounds, result nodeapi.ReadResult, failure *fairlogv1.Failure) {
	selection, name := request.Stream, string(request.Stream.Name)
	appends, version, next := t.streams[name], result.StreamVersion, result.FromVersion
	mayBeTrimmed := func(version uint64) bool {
		return version <= uint64(len(appends)) && s.mayBeTrimmed(t, appends[version-1])
	}
	var isValid bool
	switch reason := failure.GetReason(); {
	case reason == fairlogv1.Reason_OFFSET_TRIMMED:
		isValid = !selection.IsBackward && selection.FromVersion > 0 && mayBeTrimmed(selection.FromVersion)
	case failure != nil:
		isValid = reason != fairlogv1.Reason_INTERNAL && reason != fairlogv1.Reason_OFFSET_OUT_OF_RANGE
	case result.EndOffset < floor.endOffset || result.EndOffset > t.endOffset || version != t.streams.findVersion(name, result.EndOffset):
		isValid = false
	case selection.IsBackward:
		isValid = next == min(cmp.Or(selection.FromVersion, version), version) && (len(result.Appends) > 0 || next == 0 || mayBeTrimmed(next))
	default:
		isFirstRetained := selection.FromVersion == 0 && (next == 1 || next > 1 && mayBeTrimmed(next-1))
		isValid = (isFirstRetained || next > 0 && next == selection.FromVersion) && (len(result.Appends) > 0) == (next <= version)
	}
	bodyBytes := 0
	for index := 0; failure == nil && isValid && index < len(result.Appends); index++ {
		if isValid = next > 0 && next <= version && appends[next-1].FirstOffset >= floor.startOffset; isValid {
			stored := appends[next-1]
			s.checkAppends(checkStreams, t, stored.FirstOffset, result.Appends[index:index+1])
			if next = t.streams.findVersion(name, stored.GetEndOffset()) + 1; selection.IsBackward {
				next = t.streams.findVersion(name, stored.FirstOffset)
			}
			bodyBytes += int(stored.BodyBytes)
			isValid = index == 0 || bodyBytes <= request.MaxBytes
		}
	}
	if !isValid {
		s.fail(checkStreams, "%+v of tenant %d returned version %d, %d appends from version %d, end offset %d and failure %v; the log was %+v, and the stream has %d versions",
			*selection, t.id, version, len(result.Appends), result.FromVersion, result.EndOffset, failure, floor, len(appends))
	}
}

// streamAudit compares the streams of a log in a key index with the model.
type streamAudit struct {
	*simulation
	tenant  *tenant
	owner   string
	keys    *keyindex.Index
	logID   uint64
	bounds  logBounds
	isEnded func(error) bool // Reports whether a lookup's result must be ignored.
	hasLoss bool             // A stream without a retained record can have lost versions.
}

// auditStreams checks the version of each stream, and the location of its retained versions, from the stream at index on.
func (a *streamAudit) auditStreams(index int, done func()) {
	if index == streamNameCount || !a.settings.hasStreams {
		done()
		return
	}
	name := formatStreamName(index)
	query := keyindex.StreamQuery{LogID: a.logID, Stream: a.tenant.hashStream(name), EndOffset: math.MaxUint32, StartDeadline: math.MaxInt64}
	a.keys.FindStreamVersion(query, func(actual uint64, _ int, err error) {
		if a.isEnded(err) {
			return
		}
		// A delayed attempt can commit during the audit.
		expected := a.tenant.streams.findVersion(name, a.bounds.endOffset)
		if a.hasLoss && expected == a.tenant.streams.findVersion(name, a.bounds.startOffset) {
			expected = min(expected, actual)
		}
		if actual < expected || actual > uint64(len(a.tenant.streams[name])) {
			a.fail(checkStreams, "%s has version %d of stream %s of tenant %d, expected %d", a.owner, actual, name, a.tenant.id, expected)
		}
		a.auditLocations(name, expected, func() { a.auditStreams(index+1, done) })
	})
}

func (a *streamAudit) auditLocations(name string, lastVersion uint64, done func()) {
	pendingCount := 1
	finish := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for version := a.tenant.streams.findVersion(name, a.bounds.startOffset) + 1; version <= lastVersion; version++ {
		stored := a.tenant.streams[name][version-1]
		expected := keyindex.StreamLocation{CommitTime: stored.CommitTime, FirstOffset: stored.FirstOffset, BodyBytes: stored.BodyBytes}
		pendingCount++
		a.keys.LoadStreamLocation(math.MaxInt64, a.logID, a.tenant.hashStream(name), version, func(actual keyindex.StreamLocation, err error) {
			if a.isEnded(err) {
				return
			}
			if actual != expected {
				a.fail(checkStreams, "%s has %+v for version %d of stream %s of tenant %d, expected %+v", a.owner, actual, version, name, a.tenant.id, expected)
			}
			finish()
		})
	}
	finish()
}

// scanStreams ends the scan.
func (r *replicaScan) scanStreams(bounds logBounds) {
	audit := &streamAudit{
		simulation: r.process.simulation, tenant: r.tenant, owner: "node " + r.process.machine.getAddress(),
		keys: r.store.Keys, logID: r.record.LogId, bounds: bounds,
		isEnded: func(err error) bool { return r.getLog() == nil || r.checkError(err) },
	}
	audit.auditStreams(0, func() { r.isEnded, r.isComplete = true, true })
}

// compareArchivedStreams fills a key index as a restore of t would, and compares it with the model.
func (v *bucketView) compareArchivedStreams(t *tenant) {
	if v.settings.hasStreams {
		v.compareRestoredStreams(t, v.findHistory(t))
	}
}

func (v *bucketView) compareRestoredStreams(t *tenant, history *archive.History) {
	loop := eventloop.NewManual()
	keys, err := keyindex.Open(loop, ioscheduler.New(loop), vfs.NewMemory(newRandom(0)), "/keys", nil, keyindex.Options{MemtableKeys: 1 << 12})
	mustSucceed(err)
	indexes := groupstate.Indexes{Keys: keys, Hasher: keyindex.NewHasher(hashSecret)}
	v.requireReadable(history.AddStreamFloors(hashSecret[:]))
	for _, page := range history.FloorPages {
		v.requireReadable(keys.Import(t.id, page))
	}
	for block, err := range history.IterateBlocks(0) {
		v.requireReadable(err)
		content, err := v.archive.ReadContent(block)
		if v.requireReadable(err); content.KeyPage != nil {
			v.requireReadable(keys.Import(t.id, content.KeyPage))
		}
		for index := range content.Appends {
			indexes.PutKeys(t.id, &groupstate.Log{TenantID: t.id}, &content.Appends[index])
		}
	}
	indexes.SetHorizons(t.id, &history.Log)
	audit := &streamAudit{
		simulation: v.simulation, tenant: t, owner: "a restore", keys: keys, logID: t.id,
		bounds: logBounds{history.Log.Start.Offset, history.Log.EndOffset}, isEnded: func(err error) bool { return err != nil },
		hasLoss: history.Loss != nil,
	}
	audit.auditStreams(0, func() { v.counts["restore of streams"]++ }) // The index has no run, so no lookup waits.
}
