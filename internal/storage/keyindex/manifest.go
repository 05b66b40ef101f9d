package keyindex

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	envelopeVersion = 1
	// streamsPageVersion marks a page with the entries of streams.
	streamsPageVersion = 2
)

// manifestRun is a run as a manifest lists it.
type manifestRun struct {
	runReference
	deadSections []uint64
}

// startEnvelope begins a manifest or an export page: a version byte, the content, and a CRC-32C of both.
func startEnvelope(version byte, capacityBytes int) []byte {
	return append(make([]byte, 0, capacityBytes), version)
}

func finishEnvelope(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoli))
}

// openEnvelope verifies an envelope and returns a reader of its content. kind names it in errors.
func openEnvelope(kind string, data []byte, maxVersion byte) (codec.Reader, error) {
	end := len(data) - checksumBytes
	if end < 1 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return codec.Reader{}, fmt.Errorf("key index %s of %d bytes fails its checksum: %w", kind, len(data), vfs.ErrCorrupt)
	}
	if data[0] < envelopeVersion || data[0] > maxVersion {
		return codec.Reader{}, fmt.Errorf("key index %s has format version %d, expected %d to %d", kind, data[0], envelopeVersion, maxVersion)
	}
	return codec.NewReader(data[1:end]), nil
}

func appendManifestRun(manifest []byte, r *run) []byte {
	manifest = codec.AppendUvarints(manifest, r.id, r.metadataOffset, r.metadataBytes, uint64(r.metadataChecksum), uint64(len(r.deadIndexes)))
	slices.Sort(r.deadIndexes)
	return codec.AppendUvarints(manifest, r.deadIndexes...)
}

func decodeManifest(manifest []byte) ([]manifestRun, error) {
	reader, err := openEnvelope("manifest", manifest, envelopeVersion)
	if err != nil {
		return nil, err
	}
	var runs []manifestRun
	for reader.Len() > 0 {
		listed := manifestRun{runReference: runReference{
			reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), uint32(reader.ReadUvarint()),
		}}
		for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
			listed.deadSections = append(listed.deadSections, reader.ReadUvarint())
		}
		runs = append(runs, listed)
	}
	if reader.Err() != nil {
		return nil, fmt.Errorf("key index manifest is truncated in run %d: %w", len(runs), vfs.ErrCorrupt)
	}
	return runs, nil
}
