package logstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// counters holds the last number of each kind that was assigned.
type counters struct{ incarnation, tableNumber, dataFileNumber uint64 }

// logBounds is the persistent state of a log.
type logBounds struct {
	id          uint64
	incarnation uint64
	startOffset uint64
	end         Boundary
}

// manifestContent is the state that a checkpoint stores.
type manifestContent struct {
	counters   counters
	logs       []logBounds // Sorted by incarnation.
	tables     []tableHandle
	dropped    []DroppedLog
	isVersion1 bool // Set by decodeManifest. That version does not list dropped logs.
}

func (m *manifestContent) encode() []byte {
	buffer := codec.AppendUvarints(slices.Grow([]byte(manifestHeader), len(m.logs)*typicalBoundsBytes),
		m.counters.incarnation, m.counters.tableNumber, m.counters.dataFileNumber, uint64(len(m.logs)))
	for _, bounds := range m.logs {
		buffer = bounds.end.encode(codec.AppendUvarints(buffer, bounds.id, bounds.incarnation, bounds.startOffset))
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(m.tables)))
	for _, handle := range m.tables {
		buffer = codec.AppendUvarints(buffer, handle.number, handle.directoryPosition, handle.directoryBytes)
		buffer = binary.LittleEndian.AppendUint32(buffer, handle.directoryChecksum)
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(m.dropped)))
	for _, log := range m.dropped {
		buffer = codec.AppendUvarints(buffer, log.ID, uint64(log.DropTime))
	}
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer))
}

func decodeManifest(data []byte) (manifestContent, error) {
	bodyBytes := len(data) - 4
	if bodyBytes < len(manifestHeader) || computeChecksum(data[:bodyBytes]) != binary.LittleEndian.Uint32(data[bodyBytes:]) {
		return manifestContent{}, fmt.Errorf("%w: offset index manifest of %d bytes fails its checksum", vfs.ErrCorrupt, len(data))
	}
	isVersion1 := bytes.HasPrefix(data, []byte(version1ManifestHeader))
	if !isVersion1 && !bytes.HasPrefix(data, []byte(manifestHeader)) {
		return manifestContent{}, fmt.Errorf("offset index manifest has the unsupported header %q, expected %q", data[:len(manifestHeader)], manifestHeader)
	}
	reader := codec.NewReader(data[len(manifestHeader):bodyBytes])
	decoded := manifestContent{counters: counters{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}}
	decoded.logs = decodeList(&reader, func() logBounds {
		return logBounds{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), decodeBoundary(&reader)}
	})
	decoded.tables = decodeList(&reader, func() tableHandle {
		return tableHandle{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUint32()}
	})
	if decoded.isVersion1 = isVersion1; !isVersion1 {
		decoded.dropped = decodeList(&reader, func() DroppedLog { return DroppedLog{ID: reader.ReadUvarint(), DropTime: int64(reader.ReadUvarint())} })
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return manifestContent{}, fmt.Errorf("%w: offset index manifest of %d bytes is malformed", vfs.ErrCorrupt, len(data))
	}
	return decoded, nil
}
