package groupstate

import (
	"cmp"
	"fmt"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// EndImport activates the importing log logID as a copy of the detached log source. path is Move or Restore.
func (b Batch) EndImport(logID uint64, path CopyPath, source *Log, formatVersion uint32) Batch {
	var kept Log
	kept.CopyKeptFields(path, source)
	if !kept.needsDescriptor(formatVersion) {
		return b.endFormat3Import(logID, &kept)
	}
	return appendSizedMessage(b.addFields(commandSetDescriptor, logID, uint64(path)), kept.fillDescriptor(new(descriptor), 0, 0))
}

func (s *State) applySetDescriptor(indexes *Indexes, logID uint64, log *Log, reader *codec.Reader) {
	path := reader.ReadUvarint()
	source, err := decodeDescriptor(reader.ReadBytes(), s.Elapsed)
	if err != nil || path >= uint64(copyPathCount) {
		panic(fmt.Sprintf("log %d: committed descriptor with path=%d: %v", logID, path, err))
	}
	imported := *log
	s.AdvanceTime(&imported, source.LastTime)
	s.minCorrectableElapsed = s.Elapsed
	log.CopyKeptFields(CopyPath(path), source)
	log.ResetFields(CopyPath(path))

	// The log must still describe the data that the import has stored or skipped.
	if source.Archive == nil {
		log.Start = SelectLater(imported.Start, log.Start)
	}
	log.EndOffset, log.EndByte = max(log.EndOffset, log.Start.Offset), max(log.EndByte, log.Start.Byte)
	log.FirstTime, log.LastTime = cmp.Or(log.FirstTime, log.LastTime), imported.LastTime
	if log.Timeline.IsEmpty() { // The ages count from the import.
		log.Timeline = imported.Timeline
	}
	indexes.Logs.Trim(logID, log.GetLocalStart().Offset)
	indexes.SetHorizons(logID, log)
}
