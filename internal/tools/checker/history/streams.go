package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
)

// StreamCount is the number of a tenant's streams, which have the numbers from 1.
const StreamCount = 40

// GetStream returns the stream of the record at index in an append of key with HasStreams. Few streams get most records.
func GetStream(key uint64, index uint32) uint64 {
	mixed := (key<<8 + uint64(index)) * 0x9e3779b97f4a7c15
	return 1 + mixed>>32%[...]uint64{1, 4, 4, StreamCount}[mixed>>62]
}

// AppendPosition appends the text that RecordRun.Positions has for one record.
func AppendPosition(text []byte, stream, version uint64) []byte {
	return append(strconv.AppendUint(append(strconv.AppendUint(text, stream, 10), ':'), version, 10), ' ')
}

// StreamRecord is a record in the response of a ReadStream.
type StreamRecord struct {
	Offset  uint64 `json:"offset"`
	Stream  uint64 `json:"stream"`
	Version uint64 `json:"version"`
	Payload uint64 `json:"payload"`
}

// streamVersion is the record with one version of a stream.
type streamVersion struct {
	offset uint64
	entry  *entry
}

// findVersion returns the version of stream when the log ended at endOffset.
func (l *tenantLog) findVersion(stream, endOffset uint64) uint64 {
	return uint64(sort.Search(len(l.streams[stream]), func(index int) bool { return l.streams[stream][index].offset >= endOffset }))
}

// checkStreams derives each version from the order of the entries, and compares every response with the result.
func (l *tenantLog) checkStreams() {
	l.streams = map[uint64][]streamVersion{}
	for _, e := range l.entries {
		e.hasStreams = slices.ContainsFunc(l.operationsByKey[e.key], func(o *Operation) bool { return o.HasStreams })
		for index := uint32(0); e.hasStreams && index < min(e.recordCount, maxRecordCount); index++ {
			stream := GetStream(e.key, index)
			l.streams[stream] = append(l.streams[stream], streamVersion{e.firstOffset + uint64(index), e})
		}
	}
	for _, e := range l.entries {
		if len(e.origins) > 0 && !slices.ContainsFunc(e.origins, func(o *Operation) bool { return l.hasVersions(o.ExpectedVersions, e.firstOffset) }) {
			l.addViolation(CheckStreams, e.origins, "key %d is stored at offset %d, where its streams do not have its expected_versions", e.key, e.firstOffset)
		}
	}
	for _, o := range l.operations {
		for _, run := range o.Runs {
			l.checkPositions(o, run)
		}
		if o.isRefusedWith("VERSION_MISMATCH") {
			l.checkMismatch(o)
		} else if o.Kind == ReadStream && (o.Outcome == Succeeded || o.isRefusedWith("OFFSET_TRIMMED")) {
			l.checkStreamPage(o)
		}
	}
}

func (l *tenantLog) hasVersions(versions map[uint64]uint64, endOffset uint64) bool {
	for stream, version := range versions {
		if l.findVersion(stream, endOffset) != version {
			return false
		}
	}
	return true
}

func (l *tenantLog) checkPositions(o *Operation, run RecordRun) {
	var expected []byte
	for index := uint32(0); l.entriesByKey[run.Key].hasStreams && index < min(run.Count, maxRecordCount); index++ {
		offset := run.Offset + uint64(index)
		stream := GetStream(run.Key, uint32(offset-run.AppendFirstOffset))
		expected = AppendPosition(expected, stream, l.findVersion(stream, offset+1))
	}
	if run.Positions != string(expected) {
		l.addViolation(CheckStreams, listOperations(o), "the records from offset %d have the streams and versions %q, expected %q", run.Offset, run.Positions, expected)
	}
}

// checkMismatch verifies that the streams had all of current_versions at one moment of the call.
func (l *tenantLog) checkMismatch(o *Operation) {
	isValid := len(o.CurrentVersions) == len(o.ExpectedVersions) && !maps.Equal(o.CurrentVersions, o.ExpectedVersions)
	minOffset, maxOffset := uint64(0), uint64(math.MaxUint64)
	for stream := range o.ExpectedVersions {
		version, isListed := o.CurrentVersions[stream]
		versions := l.streams[stream]
		if isValid = isValid && isListed && version <= uint64(len(versions)); isValid && version > 0 {
			last := versions[version-1].entry
			minOffset, isValid = max(minOffset, last.getEndOffset()), last.sentTime <= o.End
		}
		if isValid && version < uint64(len(versions)) {
			next := versions[version].entry
			maxOffset, isValid = min(maxOffset, next.firstOffset), next.witness.End >= o.Start
		}
	}
	if !isValid || minOffset > maxOffset {
		l.addViolation(CheckStreams, listOperations(o), "current_versions %v equals expected_versions, or was not true during the call", o.CurrentVersions)
	}
}

// mayBeTrimmed reports whether a trim that began before o ended can have dropped a version of o's stream.
func (l *tenantLog) mayBeTrimmed(o *Operation, version uint64) bool {
	versions := l.streams[o.Stream]
	return version > 0 && version <= uint64(len(versions)) && slices.ContainsFunc(l.trims, func(trim *Operation) bool {
		return trim.Start < o.End && trim.Offset >= versions[version-1].entry.getEndOffset()
	})
}

// checkStreamPage checks a ReadStream against the log up to its end_offset, which checkLogLinearizability fits to real time.
func (l *tenantLog) checkStreamPage(o *Operation) {
	evidence, count := listOperations(o), uint64(len(o.StreamRecords))
	if o.Outcome != Succeeded {
		if o.IsBackward || !l.mayBeTrimmed(o, o.FromVersion) {
			l.addViolation(CheckStreams, evidence, "no trim explains OFFSET_TRIMMED for version %d of stream %d", o.FromVersion, o.Stream)
		}
		return
	}
	if expected := l.findVersion(o.Stream, o.EndOffset); o.Version != expected {
		l.addViolation(CheckStreams, evidence, "stream %d has version %d at offset %d, expected %d", o.Stream, o.Version, o.EndOffset, expected)
		return
	}
	first, step := o.NextVersion-count, uint64(1)
	isValid := first > 0 && (first == cmp.Or(o.FromVersion, 1) || o.FromVersion == 0 && l.mayBeTrimmed(o, first-1)) && (count > 0) == (first <= o.Version)
	if o.IsBackward {
		first, step = min(cmp.Or(o.FromVersion, o.Version), o.Version), math.MaxUint64
		isValid = count > 0 && o.NextVersion == first-count || count == 0 && o.NextVersion == 0 && (first == 0 || l.mayBeTrimmed(o, first))
	}
	for index, actual := range o.StreamRecords {
		version := first + step*uint64(index)
		if isValid = isValid && version > 0 && version <= o.Version; isValid {
			stored := l.streams[o.Stream][version-1]
			isValid = actual.Payload != 0 && actual == StreamRecord{stored.offset, o.Stream, version, cmp.Or(stored.entry.payload, actual.Payload)}
		}
	}
	if !isValid {
		l.addViolation(CheckStreams, evidence, "the page is not that of stream %d from version %d", o.Stream, o.FromVersion)
	}
}

// checkReplicaStreams verifies that a voter has read each stream to its end.
func (l *tenantLog) checkReplicaStreams(nodeID uint32) {
	unreadStreams := maps.Clone(l.streams)
	for _, o := range l.operations {
		if o.Kind == ReadStream && o.IsFinal && o.NodeID == nodeID && o.NextVersion > uint64(len(l.streams[o.Stream])) {
			delete(unreadStreams, o.Stream)
		}
	}
	if len(unreadStreams) > 0 {
		l.addViolation(CheckReplicas, nil, "node %d did not return the last version of %d streams of tenant %s", nodeID, len(unreadStreams), l.tenant)
	}
}
