package groupstate

// This file has the positional encodings of format versions 1 to 3, which later fields of Log do not have. The decoders
// migrate stored data. The encoders serve a cluster whose format version is still 3.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// hasCutsFlag in an encoded span count means that TimeCuts follow the spans.
const hasCutsFlag = 1 << 6

var errMalformedAges = errors.New("the ages are malformed")

func (l *Log) encodeFormat3() (description, ages []byte) {
	if description = l.encodeBase(nil); l.hasExtension() {
		description = l.encodeExtension(description)
	}
	if !l.Timeline.IsEmpty() {
		ages = l.encodeAges(nil, 0)
	}
	return description, ages
}

func decodeFormat3Log(description, ages []byte) (*Log, error) {
	reader := codec.NewReader(description)
	log := decodeBase(&reader)
	if reader.Len() > 0 {
		log.decodeExtension(&reader)
	}
	return log, cmp.Or(reader.Err(), log.decodeDetachedAges(ages), log.finishMigration())
}

// finishMigration refuses a log that no release writes and whose descriptor would be invalid.
func (l *Log) finishMigration() error {
	if l.Timeline.IsEmpty() {
		l.Timeline = Timeline{}
	}
	if l.Phase > Sealed || len(l.Timeline.earlier) > maxEarlierSpanCount {
		return fmt.Errorf("the log has phase %d and %d spans, expected at most %d and %d",
			l.Phase, len(l.Timeline.earlier)+1, Sealed, maxEarlierSpanCount+1)
	}
	return nil
}

// endFormat3Import is EndImport with the commands that each set some fields.
func (b Batch) endFormat3Import(logID uint64, source *Log) Batch {
	b = b.Trim(logID, source.Start).addFields(commandActivate, logID, uint64(source.FirstTime), uint64(source.LastTime), uint64(source.KeyHorizon))
	if source.Archive != nil {
		b = source.Archive.encode(appendBoundary(b.addFields(commandAdoptArchive, logID), source.Start))
	}
	if !source.Timeline.IsEmpty() {
		b = source.encodeAges(b.addFields(commandSetAges, logID), 0)
	}
	return b
}

func (l *Log) encodeBase(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, l.TenantID, uint64(l.Phase), l.Start.Offset, l.Start.Byte,
		uint64(l.Start.PreviousCommitTime), l.EndOffset, l.EndByte, uint64(l.FirstTime), uint64(l.LastTime), uint64(l.KeyHorizon))
}

func decodeBase(reader *codec.Reader) *Log {
	return &Log{
		TenantID: reader.ReadUvarint(), Phase: Phase(reader.ReadUvarint()), Start: readBoundary(reader),
		EndOffset: reader.ReadUvarint(), EndByte: reader.ReadUvarint(),
		FirstTime: int64(reader.ReadUvarint()), LastTime: int64(reader.ReadUvarint()), KeyHorizon: int64(reader.ReadUvarint()),
	}
}

// encodeAges appends KeyHorizonDate and Timeline to buffer, relative to the value elapsed of the group's clock.
func (l *Log) encodeAges(buffer []byte, elapsed int64) []byte {
	return l.Timeline.encode(codec.AppendUvarints(buffer, uint64(l.KeyHorizonDate)), elapsed)
}

func (l *Log) decodeAges(reader *codec.Reader, elapsed int64) {
	l.KeyHorizonDate, l.Timeline = int64(reader.ReadUvarint()), decodeTimeline(reader, elapsed)
}

// decodeDetachedAges accepts an empty ages too.
func (l *Log) decodeDetachedAges(ages []byte) error {
	if len(ages) == 0 {
		return nil
	}
	reader := codec.NewReader(ages)
	if l.decodeAges(&reader, 0); reader.Err() != nil || reader.Len() > 0 {
		l.KeyHorizonDate, l.Timeline = 0, Timeline{}
		return errMalformedAges
	}
	return nil
}

// encode appends the timeline to buffer, relative to the value elapsed of its group's clock.
func (t *Timeline) encode(buffer []byte, elapsed int64) []byte {
	if t.IsEmpty() {
		return codec.AppendUvarints(buffer, 0)
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(t.earlier)+1)|hasCutsFlag*codec.EncodeBool(len(t.Cuts) > 0))
	for _, s := range t.listSpans() {
		endLag := s.endElapsed - s.endTime
		buffer = codec.AppendUvarints(buffer,
			uint64(s.endTime), uint64(elapsed-s.endElapsed), uint64(endLag-s.minLag), uint64(s.maxLag-endLag))
	}
	if len(t.Cuts) > 0 {
		buffer = codec.AppendUvarints(buffer, uint64(len(t.Cuts)))
	}
	for _, cut := range t.Cuts {
		buffer = codec.AppendUvarints(buffer, uint64(cut.startTime), uint64(cut.endTime))
	}
	return buffer
}

// decodeTimeline is the inverse of Timeline.encode. With another group's elapsed, the ages are those at the encoding.
func decodeTimeline(reader *codec.Reader, elapsed int64) (t Timeline) {
	header := reader.ReadUvarint()
	for index := range header % hasCutsFlag {
		if index > 0 {
			t.earlier = append(t.earlier, t.last)
		}
		t.last = span{endTime: int64(reader.ReadUvarint()), endElapsed: elapsed - int64(reader.ReadUvarint())}
		endLag := t.last.endElapsed - t.last.endTime
		t.last.minLag, t.last.maxLag = endLag-int64(reader.ReadUvarint()), endLag+int64(reader.ReadUvarint())
	}
	if header >= hasCutsFlag {
		for range reader.ReadCount() {
			t.Cuts = append(t.Cuts, timeCut{int64(reader.ReadUvarint()), int64(reader.ReadUvarint())})
		}
	}
	return t
}

func (l *Log) hasExtension() bool {
	return l.Archive != nil || l.KeyHasher != nil || l.FirstEpochAlias != 0
}

// The bits of the flags that follow Archive in an extension.
const (
	flagKeyHasher  = 1 << iota
	flagEpochAlias // From format version 3 on.
)

// encodeExtension appends Archive, KeyHasher and FirstEpochAlias to buffer, after flags of their presence.
func (l *Log) encodeExtension(buffer []byte) []byte {
	if buffer = codec.AppendUvarints(buffer, codec.EncodeBool(l.Archive != nil)); l.Archive != nil {
		buffer = l.Archive.encode(buffer)
	}
	flags := codec.EncodeBool(l.KeyHasher != nil)*flagKeyHasher | codec.EncodeBool(l.FirstEpochAlias != 0)*flagEpochAlias
	if buffer = codec.AppendUvarints(buffer, flags); l.KeyHasher != nil {
		buffer = l.KeyHasher.Encode(buffer)
	}
	if l.FirstEpochAlias != 0 {
		buffer = codec.AppendUvarints(buffer, l.FirstEpochAlias)
	}
	return buffer
}

func (l *Log) decodeExtension(reader *codec.Reader) {
	if reader.ReadUvarint() != 0 {
		l.Archive = readArchive(reader)
	}
	flags := reader.ReadUvarint()
	if flags&flagKeyHasher != 0 {
		l.KeyHasher = keyindex.DecodeTenantHasher(reader)
	}
	if flags&flagEpochAlias != 0 {
		l.FirstEpochAlias = reader.ReadUvarint()
	}
}

func (s *State) encodeFormat3() []byte {
	buffer := codec.AppendUvarints(nil, uint64(s.LastTime), s.MetadataVersion, s.stagedTerm, uint64(len(s.Logs)))
	logIDs := s.ListLogIDs()
	for _, logID := range logIDs {
		buffer = s.Logs[logID].encodeBase(codec.AppendUvarints(buffer, logID))
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(s.staged)))
	for _, uploadID := range slices.Sorted(maps.Keys(s.staged)) {
		buffer = codec.AppendUvarints(buffer, uploadID, uint64(len(s.staged[uploadID])))
		for _, chunk := range s.staged[uploadID] {
			buffer = chunk.Encode(buffer)
		}
	}
	hasDrops := len(s.drops) > 0 || s.unrecordedVersion != s.MetadataVersion
	hasExtensions := hasDrops || slices.ContainsFunc(logIDs, func(logID uint64) bool { return s.Logs[logID].hasExtension() })
	if s.Elapsed == 0 && !hasExtensions {
		return buffer // Format version 1 ends here.
	}
	buffer = codec.AppendUvarints(buffer, uint64(s.Elapsed))
	for _, logID := range logIDs {
		buffer = s.Logs[logID].encodeAges(buffer, s.Elapsed)
	}
	if hasExtensions {
		for _, logID := range logIDs {
			buffer = s.Logs[logID].encodeExtension(buffer)
		}
	}
	if hasDrops { // Earlier releases neither write nor read them.
		buffer = s.encodeDrops(buffer)
	}
	return buffer
}

func (s *State) decodeFormat3(data []byte) error {
	reader := codec.NewReader(data)
	s.LastTime, s.MetadataVersion, s.stagedTerm = int64(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadUvarint()
	for range reader.ReadCount() {
		logID := reader.ReadUvarint()
		s.Logs[logID] = decodeBase(&reader)
	}
	for range reader.ReadCount() {
		uploadID := reader.ReadUvarint()
		for range reader.ReadCount() {
			s.staged[uploadID] = append(s.staged[uploadID], DecodeChunk(&reader))
		}
	}
	if reader.Len() > 0 {
		s.Elapsed = int64(reader.ReadUvarint())
		for _, logID := range s.ListLogIDs() {
			s.Logs[logID].decodeAges(&reader, s.Elapsed)
		}
	}
	if reader.Len() > 0 {
		for _, logID := range s.ListLogIDs() {
			s.Logs[logID].decodeExtension(&reader)
		}
	}
	if s.ForgetDrops(); reader.Len() > 0 {
		s.decodeDrops(&reader)
	}
	err := reader.Err()
	for _, log := range s.Logs {
		err = cmp.Or(err, log.finishMigration())
	}
	return err
}

func (s *State) encodeDrops(buffer []byte) []byte {
	buffer = codec.AppendUvarints(buffer, s.unrecordedVersion, uint64(len(s.drops)))
	for _, d := range s.drops {
		buffer = codec.AppendUvarints(buffer, d.tenantID, d.version)
	}
	return buffer
}

func (s *State) decodeDrops(reader *codec.Reader) {
	s.unrecordedVersion = reader.ReadUvarint()
	for range reader.ReadCount() {
		s.drops = append(s.drops, drop{reader.ReadUvarint(), reader.ReadUvarint()})
	}
}

func (r RetainedLogs) encodeFormat3() []byte {
	buffer, logIDs := codec.AppendUvarints(nil, uint64(len(r))), r.ListIDs()
	for _, logID := range logIDs {
		log := r[logID]
		buffer = codec.AppendBytes(log.encodeExtension(log.encodeBase(codec.AppendUvarints(buffer, logID))), log.encodeAges(nil, 0))
	}
	for _, logID := range logIDs {
		buffer = codec.AppendUvarints(buffer, r[logID].MetadataVersion)
	}
	return buffer
}

func (r RetainedLogs) decodeFormat3(data []byte) error {
	reader := codec.NewReader(data)
	err := r.DecodeFormat3Logs(&reader)
	r.DecodeFormat3MetadataVersions(&reader)
	return cmp.Or(reader.Err(), err)
}

// DecodeFormat3Logs adds the logs of a version 1 checkpoint. The caller also checks reader.Err.
func (r RetainedLogs) DecodeFormat3Logs(reader *codec.Reader) error {
	for range reader.ReadCount() {
		logID, log := reader.ReadUvarint(), decodeBase(reader)
		log.decodeExtension(reader)
		if err := cmp.Or(log.decodeDetachedAges(reader.ReadBytes()), log.finishMigration()); err != nil {
			return fmt.Errorf("retained log %d: %w", logID, err)
		}
		r[logID] = &DetachedLog{Log: *log}
	}
	return nil
}

// DecodeFormat3Times reads the times from which MeasureAge counts. The caller checks reader.Err.
func (r RetainedLogs) DecodeFormat3Times(reader *codec.Reader) {
	for _, logID := range r.ListIDs() {
		r[logID].retainedTime = int64(reader.ReadUvarint())
	}
}

// DecodeFormat3MetadataVersions reads the MetadataVersion of each log. The caller checks reader.Err.
func (r RetainedLogs) DecodeFormat3MetadataVersions(reader *codec.Reader) {
	for _, logID := range r.ListIDs() {
		r[logID].MetadataVersion = reader.ReadUvarint()
	}
}

func (r RetainedLogs) encodeFormat3Activated() (buffer []byte) {
	for _, logID := range r.ListIDs() {
		buffer = r[logID].encodeBase(codec.AppendUvarints(buffer, logID))
	}
	return buffer
}

func (r RetainedLogs) decodeFormat3Activated(data []byte) error {
	reader := codec.NewReader(data)
	for reader.Len() > 0 && reader.Err() == nil {
		logID := reader.ReadUvarint()
		r[logID] = &DetachedLog{Log: *decodeBase(&reader)}
	}
	return reader.Err()
}
