package groupstate

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hollowmere/fairlog/internal/engine/groupstate/groupstatepb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// DescriptorFormatVersion is the cluster format version from which other programs receive a log as a LogDescriptor.
// A node's own files always have descriptors, and every decoder also reads the encodings of migration.go.
const DescriptorFormatVersion = 4

// messagePrefix precedes a message where an earlier format has a varint. It is not one, so earlier releases refuse it.
const messagePrefix = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

var logsFieldNumber = new(groupstatepb.GroupState).ProtoReflect().Descriptor().Fields().ByName("logs").Number()

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendSizedMessage(buffer []byte, m message) []byte {
	return codec.AppendMessage(protowire.AppendVarint(buffer, uint64(m.SizeVT())), m)
}

func encodeWithPrefix(m message) []byte { return codec.AppendMessage([]byte(messagePrefix), m) }

// HasMessagePrefix reports whether data is in an encoding of DescriptorFormatVersion.
func HasMessagePrefix(data []byte) bool { return bytes.HasPrefix(data, []byte(messagePrefix)) }

// fillDescriptor overwrites and returns d. elapsed is the value of the clock of the log's Timeline.
func (l *Log) fillDescriptor(d *descriptor, logID uint64, elapsed int64) *descriptor {
	d.LogId = logID
	for index := range logFields {
		logFields[index].encode(l, d)
	}
	for _, s := range d.Timeline.GetSpans() {
		s.Age += elapsed
	}
	return d
}

// convertDescriptor is the inverse of fillDescriptor.
func convertDescriptor(d *descriptor, elapsed int64) (*Log, error) {
	log := new(Log)
	for index := range logFields {
		if err := logFields[index].decode(log, d); err != nil {
			return &Log{}, err
		}
	}
	log.Timeline = log.Timeline.shiftElapsed(elapsed)
	return log, nil
}

func decodeDescriptor(data []byte, elapsed int64) (*Log, error) {
	var d descriptor
	if err := d.UnmarshalVT(data); err != nil {
		return &Log{}, err
	}
	return convertDescriptor(&d, elapsed)
}

// needsDescriptor reports whether a node that knows formatVersion passes the log on as a descriptor. A later field proves
// that the cluster has DescriptorFormatVersion, even if the node's metadata is stale, as at the target of a move.
func (l *Log) needsDescriptor(formatVersion uint32) bool {
	return formatVersion >= DescriptorFormatVersion || l.NeedsFormatVersion5()
}

// NeedsFormatVersion5 reports whether a program of format version 4 would misread the log.
func (l *Log) NeedsFormatVersion5() bool { return l.Consumers != nil || l.StreamDigestStart != 0 }

// mayUseFormat3 reports whether none of logs needs a descriptor.
func mayUseFormat3[T interface{ needsDescriptor(uint32) bool }](logs map[uint64]T, formatVersion uint32) bool {
	for _, log := range logs {
		if log.needsDescriptor(formatVersion) {
			return false
		}
	}
	return formatVersion < DescriptorFormatVersion
}

// Encode encodes a detached log for a cluster with formatVersion. ages is empty from DescriptorFormatVersion on.
func (l *Log) Encode(formatVersion uint32) (description, ages []byte) {
	if !l.needsDescriptor(formatVersion) {
		return l.encodeFormat3()
	}
	return encodeWithPrefix(l.fillDescriptor(new(descriptor), 0, 0)), nil
}

// EncodeWithoutAges is Encode for a log of any group. It omits Timeline, which depends on that group's clock.
func (l *Log) EncodeWithoutAges(formatVersion uint32) []byte {
	log := *l
	log.Timeline = Timeline{}
	description, _ := log.Encode(formatVersion)
	return description
}

// EncodeForArchive is Encode without the fields that the catalog or the archive's own objects imply.
func (l *Log) EncodeForArchive(formatVersion uint32) (description, ages []byte) {
	log := *l
	log.Archive, log.KeyHasher, log.FirstEpochAlias = nil, nil, 0
	return log.Encode(formatVersion)
}

// DecodeLog is the inverse of Log.Encode, and returns a detached log. The log is not nil even with an error.
func DecodeLog(description, ages []byte) (*Log, error) {
	if !HasMessagePrefix(description) {
		return decodeFormat3Log(description, ages)
	}
	if len(ages) > 0 {
		return &Log{}, fmt.Errorf("ages has %d bytes, expected none beside a descriptor", len(ages))
	}
	return decodeDescriptor(description[len(messagePrefix):], 0)
}

// Encode returns the state for this node's files.
func (s *State) Encode() []byte {
	return encodeState(s.buildHeader(), len(s.Logs), func(yield func(uint64, *Log) bool) {
		for _, logID := range s.sortLogIDs() {
			if !yield(logID, s.Logs[logID]) {
				return
			}
		}
	})
}

// buildHeader returns the state without its logs.
func (s *State) buildHeader() *groupstatepb.GroupState {
	m := &groupstatepb.GroupState{
		LastTime: s.LastTime, MetadataVersion: s.MetadataVersion, Elapsed: s.Elapsed,
		StagedTerm: s.stagedTerm, UnrecordedVersion: s.unrecordedVersion, CreationTerm: s.CreationTerm,
	}
	for _, uploadID := range slices.Sorted(maps.Keys(s.staged)) {
		for _, c := range s.staged[uploadID] {
			m.StagedChunks = append(m.StagedChunks, &groupstatepb.StagedChunk{
				UploadId: uploadID, RecordPosition: c.Record.Position, RecordLength: c.Record.Length, Offset: c.Offset, Length: c.Length,
			})
		}
	}
	for _, d := range s.drops {
		m.Drops = append(m.Drops, &groupstatepb.Drop{TenantId: d.tenantID, MetadataVersion: d.version})
	}
	return m
}

func encodeState(header *groupstatepb.GroupState, logCount int, logs iter.Seq2[uint64, *Log]) []byte {
	buffer, reused := encodeWithPrefix(header), new(descriptor)
	headerBytes := len(buffer)
	for logID, log := range logs {
		start := len(buffer)
		buffer = protowire.AppendTag(buffer, logsFieldNumber, protowire.BytesType)
		buffer = appendSizedMessage(buffer, log.fillDescriptor(reused, logID, header.Elapsed))
		if start == headerBytes { // The logs of a group have similar sizes.
			buffer = slices.Grow(buffer, (len(buffer)-start)*logCount)
		}
	}
	return buffer
}

// EncodeForPeer returns the state for a snapshot in a cluster with formatVersion.
func (s *State) EncodeForPeer(formatVersion uint32) []byte {
	if mayUseFormat3(s.Logs, formatVersion) {
		return s.encodeFormat3()
	}
	return s.Encode()
}

// Decode is the inverse of State.Encode and State.EncodeForPeer.
func Decode(data []byte) (*State, error) {
	s := New()
	decode := s.decodeFormat3
	if HasMessagePrefix(data) {
		decode, data = s.decodeMessage, data[len(messagePrefix):]
	}
	if err := decode(data); err != nil {
		return nil, fmt.Errorf("decode group state: %w", err)
	}
	s.minCorrectableElapsed = s.Elapsed
	return s, nil
}

func (s *State) decodeMessage(data []byte) (err error) {
	var m groupstatepb.GroupState
	if err := m.UnmarshalVT(data); err != nil {
		return err
	}
	s.LastTime, s.MetadataVersion, s.Elapsed = m.LastTime, m.MetadataVersion, m.Elapsed
	s.stagedTerm, s.unrecordedVersion, s.CreationTerm = m.StagedTerm, m.UnrecordedVersion, m.CreationTerm
	for _, c := range m.StagedChunks {
		chunk := Chunk{Record: wal.Location{Position: c.RecordPosition, Length: c.RecordLength}, Offset: c.Offset, Length: c.Length}
		s.staged[c.UploadId] = append(s.staged[c.UploadId], chunk)
	}
	for _, d := range m.Drops {
		s.drops = append(s.drops, drop{d.TenantId, d.MetadataVersion})
	}
	for _, d := range m.Logs {
		if s.Logs[d.LogId], err = convertDescriptor(d, s.Elapsed); err != nil {
			return fmt.Errorf("log %d: %w", d.LogId, err)
		}
	}
	return nil
}

// Encode returns the logs for this node's files.
func (r RetainedLogs) Encode() []byte {
	var m groupstatepb.DetachedLogs
	for _, logID := range r.ListIDs() {
		log := r[logID]
		m.Logs = append(m.Logs, &groupstatepb.DetachedLog{
			Log: log.fillDescriptor(new(descriptor), logID, 0), MetadataVersion: log.MetadataVersion, RetainedTime: log.retainedTime,
			UnconfirmedCount: log.UnconfirmedCount,
		})
	}
	return encodeWithPrefix(&m)
}

// EncodeForPeer returns the logs for another node of a cluster with formatVersion.
func (r RetainedLogs) EncodeForPeer(formatVersion uint32) []byte {
	if mayUseFormat3(r, formatVersion) {
		return r.encodeFormat3()
	}
	withoutTimes := RetainedLogs{}
	for logID, log := range r {
		withoutTimes[logID] = &DetachedLog{Log: log.Log, MetadataVersion: log.MetadataVersion, UnconfirmedCount: log.UnconfirmedCount}
	}
	return withoutTimes.Encode()
}

// Decode adds the logs of a result of Encode or EncodeForPeer.
func (r RetainedLogs) Decode(data []byte) error {
	if !HasMessagePrefix(data) {
		return r.decodeFormat3(data)
	}
	var m groupstatepb.DetachedLogs
	if err := m.UnmarshalVT(data[len(messagePrefix):]); err != nil {
		return err
	}
	for _, stored := range m.Logs {
		log, err := convertDescriptor(ensureMessage(&stored.Log), 0)
		if err != nil {
			return fmt.Errorf("log %d: %w", stored.Log.LogId, err)
		}
		r[stored.Log.LogId] = &DetachedLog{
			Log: *log, MetadataVersion: stored.MetadataVersion, UnconfirmedCount: stored.UnconfirmedCount, retainedTime: stored.RetainedTime,
		}
	}
	return nil
}

// EncodeActivated returns the logs as the answer to LIST_ACTIVATED_LOGS in a cluster with formatVersion.
func (r RetainedLogs) EncodeActivated(formatVersion uint32) []byte {
	if mayUseFormat3(r, formatVersion) {
		return r.encodeFormat3Activated()
	}
	return r.Encode()
}

// DecodeActivated is the inverse of EncodeActivated.
func (r RetainedLogs) DecodeActivated(data []byte) error {
	if !HasMessagePrefix(data) {
		return r.decodeFormat3Activated(data)
	}
	return r.Decode(data)
}
