package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// adoptPacks gives the log the records, keys and trims that follow its chain in packs. A live log reads only
// segments, so the records are copied to the disk.
func (l *logSalvage) adoptPacks() {
	applied := l.State.Logs[l.id]
	known := applied.GetArchive().Uploaded
	if applied.Phase == groupstate.Importing || known.End.Offset > applied.EndOffset {
		known = groupstate.Progress{}
	}
	l.KeptFenceTimes[l.id] = known.KeyTime
	l.findPackedLog(known, func(packed *archive.PackedLog) {
		offset := min(packed.Log.EndOffset, l.Indexes.Logs.GetEndOffset(l.id))
		if offset > max(l.getCommittedOffset(), packed.PreviousOffset) {
			l.verifyAgainstPacks(packed, offset)
		} else {
			l.importPacks(packed)
		}
	})
}

// findPackedLog ends the log's salvage without the packs, unless it calls next.
func (l *logSalvage) findPackedLog(known groupstate.Progress, next func(*archive.PackedLog)) {
	l.Archive.FindPackedLog(l.GetTenant(l.log.TenantID), l.packedParts[l.log.TenantID], known, func(packed *archive.PackedLog, err error) {
		switch {
		case err != nil:
			l.done(err)
		case packed == nil:
			l.adoptTrim()
		default:
			next(packed)
		}
	})
}

// verifyAgainstPacks replaces the log by the archive's, unless both have the same append below offset.
func (l *logSalvage) verifyAgainstPacks(packed *archive.PackedLog, offset uint64) {
	// The replacement needs the packs that the log has made redundant too.
	replace := func() { l.findPackedLog(groupstate.Progress{}, func(*archive.PackedLog) { l.replaceLog() }) }
	verify := func(content archive.BlockContent, err error) {
		if err != nil {
			l.done(err)
			return
		}
		committed := findAppendBelow(content.Appends, offset)
		verifyPrefix(l.Indexes.Logs, l.id, committed, packed.Log.Start, func(isPrefix bool, err error) {
			switch {
			case err != nil:
				l.done(err)
			case isPrefix:
				l.importPacks(packed)
			default:
				replace()
			}
		})
	}
	hasOffset := func(block archive.Block) bool {
		return block.Start.GetOffset() < offset && offset <= block.End.GetOffset()
	}
	if index := slices.IndexFunc(packed.Blocks, hasOffset); index >= 0 {
		l.Archive.ReadContent(packed.Blocks[index], verify)
	} else {
		verify(archive.BlockContent{}, nil)
	}
}

// packImport stores a packed log that continues the salvaged one, or is a prefix of it.
type packImport struct {
	*logSalvage
	packed *archive.PackedLog
	// importsFences is false if the log keeps later appends that may be uncommitted. A fence would hide their keys.
	importsFences bool
}

// importPacks puts all keys first, so that the store never skips an append whose key it lacks.
func (l *logSalvage) importPacks(packed *archive.PackedLog) {
	i := &packImport{l, packed, l.log.EndOffset <= max(packed.Log.EndOffset, l.getCommittedOffset())}
	i.importKeys(packed.Blocks)
}

func (i *packImport) importKeys(blocks []archive.Block) {
	if len(blocks) == 0 {
		i.mergePacked()
		if i.importsFences {
			i.KeptFenceTimes[i.id] = max(i.KeptFenceTimes[i.id], i.packed.Log.LastTime)
		}
		i.importRecords(i.packed.Blocks, nil, func() {
			i.CommittedOffsets[i.id] = max(i.CommittedOffsets[i.id], i.packed.Log.EndOffset)
			i.adoptTrim()
		})
		return
	}
	i.Archive.ReadContent(blocks[0], func(content archive.BlockContent, err error) {
		if err == nil && content.KeyPage != nil && i.importsFences {
			err = i.Indexes.Keys.Import(i.id, content.KeyPage)
		}
		if err != nil {
			i.done(err)
			return
		}
		i.putKeys(content.Appends)
		i.importKeys(blocks[1:])
	})
}

func (i *packImport) mergePacked() {
	log, packed := &i.log, &i.packed.Log
	if log.Phase == groupstate.Importing && log.Archive == nil { // Its start is where the copy began.
		log.Start = packed.Start
	}
	if log.Start = groupstate.SelectLater(log.Start, packed.Start); log.Start.Offset > log.EndOffset {
		log.EndOffset, log.EndByte = log.Start.Offset, log.Start.Byte
	}
	i.mergeTimes(packed)
}

// importRecords appends the records of blocks that follow the log's end to pending, and stores that in pages.
func (l *logSalvage) importRecords(blocks []archive.Block, pending []byte, next func()) {
	for len(blocks) > 0 && blocks[0].End.GetOffset() <= l.log.EndOffset {
		blocks = blocks[1:]
	}
	switch {
	case len(pending) >= readBytes || len(pending) > 0 && len(blocks) == 0:
		l.storeRecords(pending, func() { l.importRecords(blocks, nil, next) })
	case len(blocks) == 0:
		next()
	default:
		l.Archive.ReadContent(blocks[0], func(content archive.BlockContent, err error) {
			for index, rest := 0, content.Data; index < len(content.Appends) && err == nil; index++ {
				stored := &content.Appends[index]
				sizeBytes := stored.GetStoredSize()
				if stored.FirstOffset == l.log.EndOffset {
					pending = append(pending, rest[:sizeBytes]...)
					l.log.EndOffset, l.log.EndByte = stored.GetEndOffset(), stored.FirstByte+uint64(sizeBytes)
				} else if stored.GetEndOffset() > l.log.EndOffset {
					err = fmt.Errorf("object %s continues log %d at offset %d, expected %d", blocks[0].ObjectName, l.id, stored.FirstOffset, l.log.EndOffset)
				}
				rest = rest[sizeBytes:]
			}
			if err != nil {
				l.done(err)
			} else {
				l.importRecords(blocks[1:], pending, next)
			}
		})
	}
}

func (l *logSalvage) storeRecords(data []byte, next func()) {
	ingestion := l.Indexes.Logs.NewIngestion()
	ingestion.Write(data, []logstore.IngestedPart{{LogID: l.id, SizeBytes: len(data)}}, func(writeErr error) {
		ingestion.Commit(func() bool { return true }, func(err error) {
			if err = cmp.Or(writeErr, err); err != nil {
				l.done(err)
			} else {
				next()
			}
		})
	})
}
