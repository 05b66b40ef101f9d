package logstore

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// zeroing overwrites the bytes of a table's data files that hold no live append. A block that it shares
// with a live append is written with that append's own bytes, so a torn write cannot damage it.
type zeroing struct {
	erasure *erasure
	source  *table
	files   fileCache

	sections    []section // Those not yet visited.
	entries     cursor
	isInSection bool
	live        []positionRange

	isPlanned bool
	gaps      []positionRange // Those not yet overwritten, ascending.
}

func newZeroing(directory storeDirectory, e *erasure, source *table) *zeroing {
	return &zeroing{erasure: e, source: source, files: fileCache{directory: directory}, sections: source.sections}
}

func (z *zeroing) prepareStep(*Store) pacer.Cost {
	if len(z.gaps) == 0 {
		return pacer.Cost{Bytes: stepBytes, OperationCount: stepBytes / pageBytes}
	}
	return pacer.Cost{Bytes: 2 * int(min(z.gaps[0].end-z.gaps[0].start, stepBytes)), OperationCount: 3}
}

func (z *zeroing) runStep() (bool, error) {
	switch {
	case !z.isPlanned:
		return false, z.collectLiveRanges()
	case len(z.gaps) > 0:
		return false, z.overwriteNext()
	default:
		return true, nil
	}
}

func (z *zeroing) closeFiles() { z.files.closeFiles() }

// collectLiveRanges visits about stepBytes of the index, and plans the gaps after its end.
func (z *zeroing) collectLiveRanges() (err error) {
	const typicalEntryBytes = 8
	for count := 0; count < stepBytes/typicalEntryBytes && err == nil; count++ {
		switch {
		case z.isInSection:
			z.addLivePieces()
			z.isInSection, err = z.entries.advance()
		case len(z.sections) > 0:
			z.entries = cursor{files: &z.files, incarnation: z.sections[0].incarnation, tables: []*table{z.source}}
			z.sections = z.sections[1:]
			if offset, isLive := z.erasure.findStartOffset(z.entries.incarnation); isLive {
				z.isInSection, err = z.entries.seekOffset(offset)
			}
		default:
			z.planGaps()
			return nil
		}
	}
	return err
}

func (z *zeroing) addLivePieces() {
	for _, piece := range z.entries.entry.pieces {
		if last := len(z.live) - 1; last >= 0 && z.live[last].end == piece.Position {
			z.live[last].end = piece.End()
		} else if isCompacted(piece.Position) {
			z.live = append(z.live, positionRange{piece.Position, piece.End()})
		}
	}
}

func (z *zeroing) planGaps() {
	for _, file := range z.source.dataFiles {
		start, end := makeDataPosition(file.number, 0), makeDataPosition(file.number, file.sizeBytes)
		z.live = append(z.live, positionRange{start, start + uint64(len(dataFileHeader))}, positionRange{end, end})
	}
	live := mergeRanges(z.live)
	for index := 1; index < len(live); index++ {
		if gap := (positionRange{live[index-1].end, live[index].start}); isInOneFile(gap.start, gap.end) {
			z.gaps = append(z.gaps, gap)
		}
	}
	z.live, z.isPlanned = nil, true
}

func isInOneFile(position, otherPosition uint64) bool {
	return position>>dataOffsetBits == otherPosition>>dataOffsetBits
}

// overwriteNext reads the start of the first gap, and writes it back as zeros unless an earlier erasure has.
func (z *zeroing) overwriteNext() error {
	gap := &z.gaps[0]
	start := vfs.AlignDown(gap.start)
	end := min(gap.end, start+stepBytes)
	span := spanBuffers.Get().(*[stepBytes]byte)
	defer spanBuffers.Put(span)
	blocks, dead := span[:vfs.AlignUp(end)-start], span[gap.start-start:end-start]
	if err := z.files.readData(start, blocks); err != nil {
		return err
	}
	if gap.start = end; end == gap.end {
		z.gaps = z.gaps[1:]
	}
	number, fileOffset := splitDataPosition(start)
	file, err := z.files.openFile(cachedFile{number: number, isData: true})
	if err == nil && slices.Max(dead) != 0 {
		clear(dead)
		_, err = file.WriteAt(blocks, int64(fileOffset))
	}
	// Zeros that were read can be the unsynced write of an earlier process, so every file is synced.
	if isLast := len(z.gaps) == 0 || !isInOneFile(start, z.gaps[0].start); err == nil && isLast {
		err = file.Sync()
	}
	if err != nil {
		return fmt.Errorf("erase data file %d at offset %d: %w", number, fileOffset, err)
	}
	return nil
}
