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
			l.checkSuffixAgainstPacks(packed)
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
				l.checkSuffixAgainstPacks(packed)
			default:
				l.replaceByPackedLog()
			}
		})
	}
	hasOffset := func(block archive.Block) bool {
		return block.Start.GetOffset() < offset && offset <= block.End.GetOffset()
	}
	if index := slices.IndexFunc(packed.Blocks, hasOffset); index >= 0 {
		l.readContent(packed.Blocks[index], verify)
	} else {
		verify(archive.BlockContent{}, nil)
	}
}

// replaceByPackedLog needs the packs that the log has made redundant too.
func (l *logSalvage) replaceByPackedLog() {
	l.findPackedLog(groupstate.Progress{}, func(*archive.PackedLog) { l.replaceLog() })
}

func (l *logSalvage) checkSuffixAgainstPacks(packed *archive.PackedLog) {
	l.checkSuffix(packed.Log.EndOffset, packed.CompleteTime, l.replaceByPackedLog, func() { (&packImport{l, packed}).importKeys(packed.Blocks) })
}

// packImport stores a packed log that continues the salvaged one, or is a prefix of it.
type packImport struct {
	*logSalvage
	packed *archive.PackedLog
}

// importKeys puts all keys before the records, so that the store never skips an append whose key it lacks.
func (i *packImport) importKeys(blocks []archive.Block) {
	if len(blocks) == 0 {
		i.mergePacked()
		if len(i.suffixKeys) == 0 {
			i.KeptFenceTimes[i.id] = max(i.KeptFenceTimes[i.id], i.packed.Log.LastTime)
		}
		i.importRecords(i.packed.Blocks, func() {
			i.CommittedOffsets[i.id] = max(i.CommittedOffsets[i.id], i.packed.Log.EndOffset)
			i.adoptTrim()
		})
		return
	}
	i.readContent(blocks[0], func(content archive.BlockContent, err error) {
		if err == nil && content.KeyPage != nil {
			err = i.importKeyPage(content.KeyPage)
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

// readContent passes done a content that it must not retain.
func (l *logSalvage) readContent(block archive.Block, done func(archive.BlockContent, error)) {
	l.Archive.ReadContents([]archive.Block{block}, func(contents []archive.BlockContent, release func(), err error) {
		release()
		done(contents[0], err)
	})
}

// importRecords stores the records of blocks that follow the log's end, in pages.
func (l *logSalvage) importRecords(blocks []archive.Block, next func()) {
	var page []archive.Block
	for sizeBytes := 0; len(blocks) > 0 && sizeBytes < readBytes; blocks = blocks[1:] {
		if blocks[0].End.GetOffset() > l.log.EndOffset {
			page, sizeBytes = append(page, blocks[0]), sizeBytes+blocks[0].GetStoredBytes()
		}
	}
	if len(page) == 0 {
		next()
		return
	}
	l.Archive.ReadContents(page, func(contents []archive.BlockContent, release func(), err error) {
		finish := func(err error) {
			if release(); err != nil {
				l.done(err)
			} else {
				l.importRecords(blocks, next)
			}
		}
		var data []byte
		for index := 0; index < len(page) && err == nil; index++ {
			data, err = l.appendNewRecords(data, page[index].ObjectName, contents[index])
		}
		if err != nil || len(data) == 0 {
			finish(err)
			return
		}
		ingestion := l.Indexes.Logs.NewIngestion()
		ingestion.Write(data, []logstore.IngestedPart{{LogID: l.id, SizeBytes: len(data)}}, func(writeErr error) {
			ingestion.Commit(func() bool { return true }, func(err error) { finish(cmp.Or(writeErr, err)) })
		})
	})
}

// appendNewRecords appends to data the appends of content that follow the log's end, and advances that end.
func (l *logSalvage) appendNewRecords(data []byte, objectName string, content archive.BlockContent) ([]byte, error) {
	rest := content.Data
	for index := range content.Appends {
		stored := &content.Appends[index]
		sizeBytes := stored.GetStoredSize()
		if stored.FirstOffset == l.log.EndOffset {
			data = append(data, rest[:sizeBytes]...)
			l.log.EndOffset, l.log.EndByte = stored.GetEndOffset(), stored.FirstByte+uint64(sizeBytes)
		} else if stored.GetEndOffset() > l.log.EndOffset {
			return nil, fmt.Errorf("object %s continues log %d at offset %d, expected %d", objectName, l.id, stored.FirstOffset, l.log.EndOffset)
		}
		rest = rest[sizeBytes:]
	}
	return data, nil
}
