package groupstate

import (
	"fmt"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Indexes is where all groups of a node record what they apply.
type Indexes struct {
	Logs   *logstore.Store
	Keys   *keyindex.Index
	Hasher keyindex.Hasher
	// ApplyMetadata applies an encoded metadatapb.Command, which was committed at index.
	ApplyMetadata func(index, term uint64, command []byte)
	// ObserveAppend, if set, receives the envelope of each applied append.
	ObserveAppend func(tenantID uint64, envelope record.Append)
	// ObserveConsumers, if set, receives the states around each applied change of the consumer with name.
	ObserveConsumers func(tenantID uint64, previous, next *Consumers, name string)
	// Retained, unless it is nil, receives the complete logs that groups drop. The node frees them with DropLog.
	Retained RetainedLogs

	tenantHints    tenantHints
	scan           Scan // Scratch space of State.Apply.
	streamVersions []streamVersion
}

// DropLog frees the records and keys of a log.
func (x *Indexes) DropLog(logID uint64) {
	x.Logs.Drop(logID)
	x.Keys.Drop(logID)
	delete(x.Retained, logID)
}

// Apply applies the payload of the committed entry at index. location is that of its WAL record,
// which ends with payload. scan may be nil. Apply retains neither.
func (s *State) Apply(indexes *Indexes, index, term uint64, payload []byte, scan *Scan, location wal.Location) {
	if term != s.stagedTerm { // The uploads of an earlier leader can no longer be published.
		s.stagedTerm = term
		clear(s.staged)
		s.appliedLogs.Clear()
	}
	var scanned []scannedAppend
	if scan != nil {
		scanned = scan.appends
		cpucache.PrefetchSlice(scanned[:min(len(scanned), cpucache.BatchSize)])
	}
	var droppedLog *DetachedLog // The RequireMetadata of a drop follows it in the same entry.
	reader := codec.NewReader(payload)
	// locateLast returns the location of the size bytes that were read last.
	locateLast := func(size int) wal.Location { return location.Slice(int(location.Length)-reader.Len()-size, size) }
	for reader.Len() > 0 {
		start := len(payload) - reader.Len()
		if count := countConsecutive(scanned[:min(len(scanned), cpucache.BatchSize)], start); count > 0 {
			s.applyScanned(indexes, scanned[:count], payload, location.Slice(int(location.Length)-len(payload), len(payload)))
			reader, scanned = codec.NewReader(payload[scanned[count-1].end:]), scanned[count:]
			continue
		}
		kind, subject := reader.ReadUvarint(), reader.ReadUvarint()
		if kind == commandTrim && s.skipsLog(subject) {
			s.omitRetainedTrim(indexes.Retained[subject], readBoundary(&reader).Offset)
			continue
		}
		if s.skipsLog(subject) && changesLog(kind) && skipFields(&reader, kind) {
			continue
		}
		switch kind {
		case commandAppend:
			if err := indexes.scanFrom(&indexes.scan, payload, start); err != nil {
				panic(fmt.Sprintf("committed append at index=%d, term=%d: %v", index, term, err))
			}
			reader, scanned = codec.NewReader(payload[start:]), indexes.scan.appends
		case commandChunk:
			piece := locateLast(len(reader.ReadBytes()))
			s.staged[subject] = append(s.staged[subject], Chunk{Record: location, Offset: uint32(piece.Position - location.Position), Length: piece.Length})
		case commandPublish:
			uploadID := reader.ReadUvarint()
			envelope, envelopeBytes := readEnvelope(&reader)
			pieces := append(make([]wal.Location, 0, 1+len(s.staged[uploadID])), locateLast(envelopeBytes))
			for _, chunk := range s.staged[uploadID] {
				pieces = append(pieces, chunk.GetLocation())
			}
			if storedBytes := sumLengths(pieces); storedBytes != envelopeBytes+int(envelope.BodyBytes) {
				panic(fmt.Sprintf("log %d: upload %d has storedBytes=%d, but bodyBytes=%d", subject, uploadID, storedBytes, envelope.BodyBytes))
			}
			log := s.getLog(subject)
			s.applyAppend(indexes, subject, log, log.MakeKey(indexes.Hasher, envelope.Key), &envelope, pieces)
			indexes.putStreamVersions()
			delete(s.staged, uploadID)
		case commandAbort:
			delete(s.staged, subject)
		case commandCreateLog:
			indexes.DropRetainedLog(subject)
			s.putLog(subject, &Log{TenantID: reader.ReadUvarint(), Phase: Phase(reader.ReadUvarint())})
		case commandSetCreationTerm:
			s.CreationTerm = subject
		case commandDropLog:
			if log := s.Logs[subject]; s.KeepsLogs && log != nil && log.Phase != Importing {
				break
			}
			if log := s.Logs[subject]; log != nil && s.RecordsDrops() {
				s.recordDrop(log.TenantID)
			}
			if !indexes.RetainLog(s, subject) {
				indexes.DropLog(subject)
			}
			droppedLog = indexes.Retained[subject]
			s.putLog(subject, nil)
		case commandRecordDeletion:
			s.recordDrop(subject)
		case commandSetElapsed:
			s.setElapsed(int64(subject))
		case commandCorrectAges:
			s.correctAges(AgeCorrection{EndElapsed: int64(subject), OmittedTime: int64(reader.ReadUvarint()), ClusterTime: int64(reader.ReadUvarint())})
		case commandRequireMetadata:
			s.MetadataVersion = max(s.MetadataVersion, subject)
			s.setDropVersions()
			if droppedLog != nil {
				droppedLog.MetadataVersion, droppedLog = s.MetadataVersion, nil
			}
		case commandMetadata:
			s.MetadataVersion = index
			indexes.ApplyMetadata(index, term, reader.ReadBytes())
		default:
			s.applyLogCommand(indexes, kind, subject, &reader)
		}
	}
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("committed entry at index=%d, term=%d: %v", index, term, err))
	}
}

// skipsLog reports whether a recovery has removed the log logID before it applies the remaining entries.
func (s *State) skipsLog(logID uint64) bool { return s.KeepsLogs && s.Logs[logID] == nil }

// omitRetainedTrim records a trim of a log that a recovery has retained without its unapplied entries. log can be nil.
func (s *State) omitRetainedTrim(log *DetachedLog, offset uint64) {
	if log != nil && min(offset, log.EndOffset) > log.Start.Offset { // Later offsets can be given to other records.
		s.OmittedTrimOffsets[log.TenantID] = max(s.OmittedTrimOffsets[log.TenantID], min(offset, log.EndOffset))
	}
}

// changesLog reports whether the subject of a command of kind is the ID of an existing log.
func changesLog(kind uint64) bool {
	switch kind {
	case commandChunk, commandAbort, commandCreateLog, commandRecordDeletion, commandSetElapsed, commandCorrectAges, commandRequireMetadata, commandMetadata,
		commandSetCreationTerm:
		return false
	}
	return true
}

// ComputeAppendCost returns the cost of an encoded append, whose body has a length prefix of at least one byte for each record.
func ComputeAppendCost(bodyBytes, recordCount uint32, headers []byte) int {
	return fairlogv1.ComputeCost(int(bodyBytes-recordCount)+len(headers), int(recordCount))
}

func sumLengths(pieces []wal.Location) (sizeBytes int) {
	for _, piece := range pieces {
		sizeBytes += int(piece.Length)
	}
	return sizeBytes
}

func readEnvelope(reader *codec.Reader) (record.Append, int) {
	envelope, size, err := record.DecodeEnvelope(reader.PeekRest())
	if err != nil {
		panic(fmt.Sprintf("committed append: %v", err))
	}
	reader.ReadRaw(uint64(size))
	return envelope, size
}

// getLog returns a log that the caller may change.
func (s *State) getLog(logID uint64) *Log {
	if s.capturedLogs != nil {
		s.capturedLogs.PrepareChange(logID)
	}
	if log := s.appliedLogs.Get(logID); log != nil {
		return log
	}
	log := s.Logs[logID]
	if log == nil {
		panic(fmt.Sprintf("committed command for logID=%d, which does not exist", logID))
	}
	s.appliedLogs.Set(logID, log)
	return log
}

// AdvanceTime records that log has an append or a fence with commitTime.
func (s *State) AdvanceTime(log *Log, commitTime int64) {
	if log.FirstTime == 0 {
		log.FirstTime = commitTime
	}
	log.LastTime, s.LastTime = max(log.LastTime, commitTime), max(s.LastTime, commitTime)
	if s.Elapsed != 0 && commitTime != 0 {
		log.Timeline.addCommit(log.LastTime, s.Elapsed)
	}
}

// applyAppend must be followed by putStreamVersions.
func (s *State) applyAppend(indexes *Indexes, logID uint64, log *Log, key keyindex.Key, envelope *record.Append, pieces []wal.Location) {
	if envelope.FirstOffset != log.EndOffset || envelope.FirstByte != log.EndByte || log.Phase == Sealed {
		panic(fmt.Sprintf("log %d: append with firstOffset=%d, firstByte=%d does not continue %+v", logID, envelope.FirstOffset, envelope.FirstByte, *log))
	}
	log.EndOffset, log.EndByte = envelope.GetEndOffset(), log.EndByte+uint64(sumLengths(pieces))
	s.AdvanceTime(log, envelope.CommitTime)
	if indexes.ObserveAppend != nil {
		indexes.ObserveAppend(log.TenantID, *envelope)
	}
	indexes.Logs.Add(logID, envelope, pieces)
	indexes.putKey(logID, key, envelope)
	if len(envelope.Headers) > 0 {
		indexes.collectStreamVersions(logID, log, envelope, log.Phase == Active) // An import can skip appends.
	}
}

// PutKeys adds the key and the streams of the append with envelope to the key index.
func (x *Indexes) PutKeys(logID uint64, log *Log, envelope *record.Append) {
	x.putKey(logID, log.MakeKey(x.Hasher, envelope.Key), envelope)
	x.collectStreamVersions(logID, log, envelope, false)
	x.putStreamVersions()
}

func (x *Indexes) putKey(logID uint64, key keyindex.Key, envelope *record.Append) {
	x.Keys.Put(logID, key, keyindex.Value{
		CommitTime: envelope.CommitTime, FirstOffset: envelope.FirstOffset, Digest: envelope.ComputeKeyDigest(), RecordCount: envelope.RecordCount,
	})
}

// skipsDeletion is false for an import, which only repeats the deletions of its source.
func (s *State) skipsDeletion(log *Log) bool {
	return s.KeepsLogs && log.Phase != Importing
}

func (s *State) applyLogCommand(indexes *Indexes, kind, logID uint64, reader *codec.Reader) {
	log := s.getLog(logID)
	switch kind {
	case commandFence:
		commitTime := int64(reader.ReadUvarint())
		s.AdvanceTime(log, commitTime)
		if key := reader.ReadBytes(); s.KeepsLogs {
			s.deferFence(logID, commitTime, key)
		} else {
			indexes.Keys.Put(logID, log.MakeKey(indexes.Hasher, key), keyindex.Value{CommitTime: commitTime})
		}
		log.RecordFence(commitTime)
	case commandAddSegment, commandAddPack, commandEvict, commandAdoptArchive:
		log.applyArchiveCommand(indexes, kind, logID, reader)
	case commandSetEpochAlias:
		log.FirstEpochAlias = reader.ReadUvarint()
	case commandSetKeyHasher:
		log.KeyHasher = keyindex.DecodeTenantHasher(reader)
	case commandTrim:
		switch start := readBoundary(reader); {
		case start.Offset <= log.Start.Offset:
		case start.Offset <= log.EndOffset && s.skipsDeletion(log):
			s.OmittedTrimOffsets[log.TenantID] = max(s.OmittedTrimOffsets[log.TenantID], start.Offset)
		default:
			log.Start, log.EndOffset, log.EndByte = start, max(log.EndOffset, start.Offset), max(log.EndByte, start.Byte)
			indexes.Logs.Trim(logID, start.Offset)
		}
	case commandSetHorizon:
		if horizon := int64(reader.ReadUvarint()); !s.skipsDeletion(log) {
			log.KeyHorizon = max(log.KeyHorizon, horizon)
			indexes.SetHorizons(logID, log)
		}
	case commandLimitExpiry:
		if limit := int64(reader.ReadUvarint()); !s.skipsDeletion(log) {
			log.ExpiryLimit = max(log.ExpiryLimit, limit)
			indexes.SetHorizons(logID, log)
		}
	case commandDateHorizon:
		if horizon, date := int64(reader.ReadUvarint()), int64(reader.ReadUvarint()); horizon == log.KeyHorizon {
			log.KeyHorizonDate = date
		}
	case commandCutTime:
		cut := timeCut{int64(reader.ReadUvarint()), int64(reader.ReadUvarint())}
		s.AdvanceTime(log, cut.endTime)
		log.Timeline.Cuts = log.Timeline.Cuts.add(cut)
	case commandSetAges:
		log.decodeAges(reader, s.Elapsed)
	case commandSetDescriptor:
		s.applySetDescriptor(indexes, logID, log, reader)
	case commandRenewStreams:
		s.applyRenewStreams(indexes, logID, log, reader)
	case commandSetConsumer:
		s.applySetConsumer(indexes, log, reader)
	case commandSeal:
		log.Phase = Sealed
	case commandImportKeys:
		if err := indexes.Keys.Import(logID, reader.ReadBytes()); err != nil {
			panic(fmt.Sprintf("log %d: committed page of keys: %v", logID, err))
		}
	case commandActivate:
		s.minCorrectableElapsed = s.Elapsed
		log.FirstTime = int64(reader.ReadUvarint())
		s.AdvanceTime(log, int64(reader.ReadUvarint()))
		log.Phase, log.KeyHorizon = Active, int64(reader.ReadUvarint())
		indexes.Keys.SetHorizon(logID, log.KeyHorizon)
	default:
		panic(fmt.Sprintf("log %d: committed command of unknown kind=%d", logID, kind))
	}
}
