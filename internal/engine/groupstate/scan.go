package groupstate

import (
	"cmp"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Scan has what Apply needs of an entry's point appends, decoded and hashed. It is made where the payload is in the CPU
// cache: by the leader as part of the Draft, and at a follower by the goroutine that receives it. Apply then
// reads this array instead of the payload, and itself scans the appends that the array lacks.
type Scan struct {
	appends []scannedAppend // In the order of the payload.
}

type scannedAppend struct {
	logID    uint64
	tenantID uint64 // That key was hashed with.
	key      keyindex.Key

	commitTime                     int64
	digest, firstOffset, firstByte uint64
	recordCount                    uint32
	hasStreams                     bool
	// Offsets in the payload.
	commandStart, envelopeStart, end uint32
}

// Reset empties the scan, and keeps its memory.
func (s *Scan) Reset() { s.appends = s.appends[:0] }

// getEnvelope returns the envelope without its key, headers and body size.
func (a *scannedAppend) getEnvelope() record.Append {
	return record.Append{
		CommitTime: a.commitTime, Digest: a.digest, FirstOffset: a.firstOffset, FirstByte: a.firstByte, RecordCount: a.recordCount,
	}
}

func (s *Scan) addAppend(logID, tenantID uint64, key keyindex.Key, envelope *record.Append, commandStart, envelopeStart, end int) {
	s.appends = append(s.appends, scannedAppend{
		logID: logID, tenantID: tenantID, key: key,
		commitTime: envelope.CommitTime, digest: envelope.Digest, recordCount: envelope.RecordCount,
		hasStreams:  len(envelope.Headers) > 0 && envelope.HasStreams(),
		firstOffset: envelope.FirstOffset, firstByte: envelope.FirstByte,
		commandStart: uint32(commandStart), envelopeStart: uint32(envelopeStart), end: uint32(end),
	})
}

// ScanEntry replaces scan by that of payload, which need not be valid. It is safe for concurrent use.
func (x *Indexes) ScanEntry(scan *Scan, payload []byte) {
	_ = x.scanFrom(scan, payload, 0) // Apply reports the error, if the entry commits.
}

// scanFrom scans payload from the command at start, up to the first command that a busy group seldom has.
func (x *Indexes) scanFrom(scan *Scan, payload []byte, start int) error {
	scan.Reset()
	for reader := codec.NewReader(payload[start:]); reader.Len() > 0; start = len(payload) - reader.Len() {
		switch kind, subject := reader.ReadUvarint(), reader.ReadUvarint(); kind {
		case commandSetElapsed:
		case commandChunk:
			reader.ReadBytes()
		case commandAppend:
			envelopeStart := len(payload) - reader.Len()
			envelope, envelopeBytes, err := record.DecodeEnvelope(reader.PeekRest())
			reader.ReadRaw(uint64(envelopeBytes) + uint64(envelope.BodyBytes))
			if err = cmp.Or(err, reader.Err()); err != nil {
				return err
			}
			tenantID := x.tenantHints.predictTenantID(subject)
			scan.addAppend(subject, tenantID, x.Hasher.MakeKey(tenantID, envelope.Key), &envelope, start, envelopeStart, len(payload)-reader.Len())
		default:
			return nil
		}
	}
	return nil
}

// FindLastCommitTime returns the highest commit time of the appends and fences in payload, or 0. It reads up to the
// first invalid command.
func FindLastCommitTime(payload []byte) (lastTime int64) {
	for reader := codec.NewReader(payload); reader.Len() > 0; {
		switch kind, _ := reader.ReadUvarint(), reader.ReadUvarint(); kind {
		case commandFence:
			lastTime = max(lastTime, int64(reader.ReadUvarint()))
			reader.ReadBytes()
		case commandRenewStreams:
			lastTime = max(lastTime, int64(reader.ReadUvarint()))
			reader.ReadUvarint()
			reader.ReadBytes()
		case commandSetConsumer:
			commitTime, _ := readConsumerChange(&reader)
			lastTime = max(lastTime, commitTime)
		case commandAppend, commandPublish:
			if kind == commandPublish {
				reader.ReadUvarint()
			}
			envelope, envelopeBytes, err := record.DecodeEnvelope(reader.PeekRest())
			if err != nil {
				return lastTime
			}
			lastTime = max(lastTime, envelope.CommitTime)
			if reader.ReadRaw(uint64(envelopeBytes)); kind == commandAppend {
				reader.ReadRaw(uint64(envelope.BodyBytes))
			}
		default:
			if !skipFields(&reader, kind) {
				return lastTime
			}
		}
	}
	return lastTime
}

// countConsecutive returns how many of the first appends follow each other in the payload, from the offset start.
func countConsecutive(appends []scannedAppend, start int) (count int) {
	for ; count < len(appends) && int(appends[count].commandStart) == start; count++ {
		start = int(appends[count].end)
	}
	return count
}

// applyScanned applies up to cpucache.BatchSize appends of payload, which lies at location.
func (s *State) applyScanned(indexes *Indexes, appends []scannedAppend, payload []byte, location wal.Location) {
	var logs [cpucache.BatchSize]*Log
	for index := range appends {
		a := &appends[index]
		cpucache.PrefetchValue(s.appliedLogs.GetHomeSlot(a.logID))
		indexes.Keys.PrefetchPut(a.logID, a.key.Hash)
		indexes.Logs.PrefetchAdd(a.logID)
	}
	for index := range appends {
		logID := appends[index].logID
		if s.skipsLog(logID) {
			continue
		}
		logs[index] = s.getLog(logID)
		cpucache.PrefetchValue(logs[index])
		indexes.Keys.PrefetchLog(logID)
		indexes.Logs.PrefetchLog(logID)
	}
	for index := range appends {
		a, log := &appends[index], logs[index]
		if log == nil {
			continue
		}
		key := a.key
		envelope := a.getEnvelope()
		isKeyValid := a.tenantID == log.TenantID && log.KeyHasher == nil
		if !isKeyValid || a.hasStreams || indexes.ObserveAppend != nil {
			reader := codec.NewReader(payload[a.envelopeStart:])
			decoded, _ := readEnvelope(&reader)
			envelope.Key, envelope.Headers, envelope.BodyBytes = decoded.Key, decoded.Headers, decoded.BodyBytes
		}
		if !isKeyValid {
			key = log.MakeKey(indexes.Hasher, envelope.Key)
			indexes.tenantHints.recordTenantID(a.logID, log.TenantID)
		}
		piece := location.Slice(int(a.envelopeStart), int(a.end-a.envelopeStart))
		s.applyAppend(indexes, a.logID, log, key, &envelope, []wal.Location{piece})
	}
	indexes.putStreamVersions()
}
