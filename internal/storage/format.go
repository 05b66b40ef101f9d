package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	identityMagic   = "FLID"
	bootsMagic      = "FLBT"
	checkpointMagic = "FLCP"
	metadataMagic   = "FLMD"

	envelopeHeaderBytes = 8
	checksumBytes       = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// getFormatVersion returns the version in which the file with magic is written. Each reads all earlier versions.
func getFormatVersion(magic string) uint32 {
	if magic == bootsMagic {
		// Every start writes this file, so its version keeps earlier programs from replaying commands that they do not know.
		return 5
	}
	return 1
}

func encodeEnvelope(magic string, body []byte) []byte {
	data := append(make([]byte, 0, envelopeHeaderBytes+len(body)+checksumBytes), magic...)
	return appendChecksum(append(binary.LittleEndian.AppendUint32(data, getFormatVersion(magic)), body...))
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// decodeEnvelope verifies data and passes its body to decodeBody, which must consume all of it.
// An intact file of another version is an error, but not corruption.
func decodeEnvelope(magic string, data []byte, decodeBody func(*codec.Reader)) error {
	end := len(data) - checksumBytes
	if end < envelopeHeaderBytes || !bytes.HasPrefix(data, []byte(magic)) ||
		binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) {
		return fmt.Errorf("%w: content of %d bytes fails its checksum", vfs.ErrCorrupt, len(data))
	}
	if version := binary.LittleEndian.Uint32(data[len(magic):]); version == 0 || version > getFormatVersion(magic) {
		return fmt.Errorf("format version is %d, but this program supports only up to %d", version, getFormatVersion(magic))
	}
	reader := codec.NewReader(data[envelopeHeaderBytes:end])
	if decodeBody(&reader); reader.Err() != nil || reader.Len() > 0 {
		return fmt.Errorf("%w: content of %d bytes is malformed", vfs.ErrCorrupt, len(data))
	}
	return nil
}

// Identity says whose data a directory holds. It never changes.
type Identity struct {
	ClusterID [16]byte
	NodeID    uint32
	DiskID    uint64
}

func (i *Identity) encodeBody() []byte {
	return codec.AppendUvarints(bytes.Clone(i.ClusterID[:]), uint64(i.NodeID), i.DiskID)
}

func (i *Identity) decodeBody(reader *codec.Reader) {
	copy(i.ClusterID[:], reader.ReadRaw(uint64(len(i.ClusterID))))
	i.NodeID, i.DiskID = uint32(reader.ReadUvarint()), reader.ReadUvarint()
}

// bootRecord is one Open of a directory, and the WAL epoch that it began.
type bootRecord struct {
	id, number uint64
	epoch      wal.Epoch
}

// bootHistory is the content of the boots file.
type bootHistory struct {
	segmentBytes uint64 // Zero before the first boot.
	boots        []bootRecord
}

func (h *bootHistory) encodeBody() []byte {
	body := codec.AppendUvarints(nil, 0, h.segmentBytes) // The first field is unused.
	for _, boot := range h.boots {
		body = codec.AppendUvarints(body, boot.id, boot.number, boot.epoch.Salt, boot.epoch.StartPosition, boot.epoch.EndPosition)
	}
	return body
}

func (h *bootHistory) decodeBody(reader *codec.Reader) {
	reader.ReadUvarint()
	h.segmentBytes = reader.ReadUvarint()
	for reader.Len() > 0 {
		h.boots = append(h.boots, bootRecord{
			id: reader.ReadUvarint(), number: reader.ReadUvarint(),
			epoch: wal.Epoch{Salt: reader.ReadUvarint(), StartPosition: reader.ReadUvarint(), EndPosition: reader.ReadUvarint()},
		})
	}
}

// manifest is the content of the checkpoint file.
type manifest struct {
	// Invariant: retainPosition <= replayPosition <= endPosition, which is durable in the WAL.
	retainPosition, replayPosition, endPosition uint64
	metadataNumber                              uint64 // Names the metadata file; zero for none.
	engineState                                 []byte
	shards                                      []shardManifests // The file has at least one.
}

// shardManifests describes the indexes of one Shard. The manifest of a new index is nil.
type shardManifests struct{ logs, keys []byte }

func (m *manifest) encodeBody() []byte {
	sizeBytes := 5*binary.MaxVarintLen64 + len(m.engineState)
	for _, shard := range m.shards {
		sizeBytes += 2*binary.MaxVarintLen64 + len(shard.logs) + len(shard.keys)
	}
	body := codec.AppendUvarints(make([]byte, 0, sizeBytes), m.retainPosition, m.replayPosition, m.endPosition, m.metadataNumber)
	body = codec.AppendBytes(body, m.engineState)
	for _, shard := range m.shards {
		body = codec.AppendBytes(codec.AppendBytes(body, shard.logs), shard.keys)
	}
	return body
}

func (m *manifest) decodeBody(reader *codec.Reader) {
	readField := func() []byte {
		if data := reader.ReadBytes(); len(data) > 0 {
			return data
		}
		return nil
	}
	m.retainPosition, m.replayPosition, m.endPosition = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	m.metadataNumber, m.engineState = reader.ReadUvarint(), readField()
	for len(m.shards) == 0 || reader.Len() > 0 && reader.Err() == nil {
		m.shards = append(m.shards, shardManifests{logs: readField(), keys: readField()})
	}
}
