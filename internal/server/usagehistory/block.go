package usagehistory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// docs/formats/usage-history.md has the layout of a block.
const (
	blockPrefix     = "FLUH\x01\x00\x00\x00" // The magic, and format version 1.
	recordsPerChunk = 32
	maxChunkCount   = 128
	maxRecordCount  = recordsPerChunk * maxChunkCount
	maxHeaderBytes  = 4096
	blockNameFormat = "%d-%d-%x-%x"
)

var (
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	errInvalidBlock = errors.New("the checksum or the format version does not match")
)

func computeChecksum(data []byte) uint64 { return uint64(crc32.Checksum(data, checksumTable)) }

// Source is the data directory of the node that measured a block.
type Source struct {
	NodeID uint32
	DiskID uint64
}

// blockName identifies a revision of a block, whose content grows until its minute ends.
type blockName struct {
	minute   int64
	source   Source
	blockID  uint64
	revision uint64
}

func (n blockName) String() string {
	text := fmt.Sprintf(blockNameFormat, n.minute, n.source.NodeID, n.source.DiskID, n.blockID)
	if n.revision == 0 {
		return text
	}
	return fmt.Sprint(text, "-", n.revision)
}

func parseBlockName(text string) (n blockName, ok bool) {
	// The appended revision is read only if text has none.
	_, err := fmt.Sscanf(text+"-0", blockNameFormat+"-%d", &n.minute, &n.source.NodeID, &n.source.DiskID, &n.blockID, &n.revision)
	return n, err == nil && n.String() == text
}

func getBlockName(block *fairlogv1.UsageBlock) blockName {
	return blockName{block.Minute, Source{block.NodeId, block.DiskId}, block.BlockId, block.Revision}
}

func isSameBlock(a, b blockName) bool { return compareBlockNames(a, b) == 0 }

// selectLatestRevisions sorts names, and keeps the highest revision of each block.
func selectLatestRevisions(names []blockName) []blockName {
	slices.SortFunc(names, func(a, b blockName) int { return cmp.Or(compareBlockNames(a, b), cmp.Compare(b.revision, a.revision)) })
	return slices.CompactFunc(names, isSameBlock)
}

// compareBlockNames ignores the revision.
func compareBlockNames(a, b blockName) int {
	return cmp.Or(cmp.Compare(a.minute, b.minute), cmp.Compare(a.blockID, b.blockID))
}

// encodeBlock sorts at most maxRecordCount tenants, and returns their encoding.
func encodeBlock(tenants []*usage.Counts) []byte {
	slices.SortFunc(tenants, func(a, b *usage.Counts) int { return cmp.Compare(a.GetTenantID(), b.GetTenantID()) })
	var index, chunks, encoded []byte
	builder := new(usage.RecordBuilder)
	for chunk := range slices.Chunk(tenants, recordsPerChunk) {
		startByte := len(chunks)
		for _, counts := range chunk {
			encoded = codec.AppendMessage(encoded[:0], builder.Build(counts))
			chunks = codec.AppendBytes(chunks, encoded)
		}
		lastTenantID := chunk[len(chunk)-1].GetTenantID()
		index = codec.AppendUvarints(index, lastTenantID, uint64(len(chunks)-startByte), computeChecksum(chunks[startByte:]))
	}
	header := codec.AppendBytes([]byte(blockPrefix), index)
	return slices.Concat(binary.LittleEndian.AppendUint32(header, uint32(computeChecksum(index))), chunks)
}

// appendCoverage adds the trailer to a result of encodeBlock.
func appendCoverage(block []byte, coverage usage.Coverage) []byte {
	if coverage.IsEmpty() {
		return block
	}
	encoded := codec.MustMarshal(coverage.BuildRecord())
	return append(binary.LittleEndian.AppendUint32(block, uint32(computeChecksum(encoded))), encoded...)
}

// readCoverage decodes the trailer at offset, if the block has one.
func readCoverage(block io.ReaderAt, offset int64, coverage *fairlogv1.UsageCoverage) error {
	data, err := io.ReadAll(io.NewSectionReader(block, offset, math.MaxInt64-offset))
	if err != nil || len(data) == 0 {
		return err
	}
	trailer := codec.NewReader(data)
	if checksum := uint64(trailer.ReadUint32()); trailer.Err() != nil || checksum != computeChecksum(trailer.PeekRest()) {
		return errInvalidBlock
	}
	return coverage.UnmarshalVT(trailer.PeekRest())
}

// scanBlock passes the records from firstTenantID on to visit, in order, until visit returns false. It then fills coverage.
func scanBlock(block io.ReaderAt, firstTenantID uint64, visit func(*fairlogv1.UsageRecord) bool, coverage *fairlogv1.UsageCoverage) error {
	buffer := make([]byte, maxHeaderBytes)
	readBytes, err := block.ReadAt(buffer, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	header := codec.NewReader(buffer[:readBytes])
	prefix, encodedIndex := header.ReadRaw(uint64(len(blockPrefix))), header.ReadBytes()
	checksum := uint64(header.ReadUint32())
	if header.Err() != nil || string(prefix) != blockPrefix || checksum != computeChecksum(encodedIndex) {
		return errInvalidBlock
	}
	offset, isVisiting := int64(readBytes-header.Len()), true
	for index := codec.NewReader(encodedIndex); index.Len() > 0 && index.Err() == nil; {
		lastTenantID, sizeBytes, checksum := index.ReadUvarint(), int64(index.ReadUvarint()), index.ReadUvarint()
		if offset += sizeBytes; lastTenantID < firstTenantID || !isVisiting {
			continue
		}
		chunk, err := io.ReadAll(io.NewSectionReader(block, offset-sizeBytes, sizeBytes))
		if err != nil || computeChecksum(chunk) != checksum {
			return cmp.Or(err, errInvalidBlock)
		}
		for records := codec.NewReader(chunk); isVisiting && records.Len() > 0; {
			record := new(fairlogv1.UsageRecord)
			if err := cmp.Or(record.UnmarshalVT(records.ReadBytes()), records.Err()); err != nil {
				return err
			}
			isVisiting = record.TenantId < firstTenantID || visit(record)
		}
	}
	return readCoverage(block, offset, coverage)
}
