package replica

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// summaryBlockBytes is the size from which a block of summaries is written. It takes one disk read.
const summaryBlockBytes = 64 << 10

// entrySummary is a buffered entry without the bodies of its appends. It is encoded as its term, its type, the position
// and length of its WAL record and its payload's size, all as unsigned varints, and then its parts.
type entrySummary struct {
	term         uint64
	entryType    raftpb.EntryType
	location     wal.Location // Of the record that ends with the payload.
	payloadBytes int
	// parts covers the payload. Each is sized bytes, and then the size of the body that follows them.
	parts []byte
}

func appendSummary(buffer []byte, entry Entry, location wal.Location, findBody func([]byte) (start, end int)) []byte {
	entry.Buffer.Fill()
	buffer = codec.AppendUvarints(buffer, entry.Term, uint64(entry.Type), location.Position, uint64(location.Length), uint64(len(entry.Data)))
	for rest := entry.Data; len(rest) > 0; {
		start, end := len(rest), len(rest)
		if entry.Type == raftpb.EntryNormal {
			start, end = findBody(rest)
		}
		buffer, rest = codec.AppendUvarints(codec.AppendBytes(buffer, rest[:start]), uint64(end-start)), rest[end:]
	}
	return buffer
}

// decodeSummaries returns summaries that alias encoded.
func decodeSummaries(encoded []byte) (summaries []entrySummary, err error) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		summary := entrySummary{term: reader.ReadUvarint(), entryType: raftpb.EntryType(reader.ReadUvarint())}
		position, recordBytes, payloadBytes := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		parts, coveredBytes := reader.PeekRest(), uint64(0)
		for coveredBytes < payloadBytes && reader.Err() == nil {
			coveredBytes += uint64(len(reader.ReadBytes())) + min(reader.ReadUvarint(), math.MaxUint32)
		}
		if reader.Err() != nil || coveredBytes != payloadBytes || payloadBytes >= recordBytes || recordBytes > math.MaxInt32 {
			return nil, fmt.Errorf("summary %d is truncated, or has coveredBytes=%d, payloadBytes=%d and recordBytes=%d",
				len(summaries), coveredBytes, payloadBytes, recordBytes)
		}
		summary.location, summary.payloadBytes = wal.Location{Position: position, Length: uint32(recordBytes)}, int(payloadBytes)
		summary.parts = parts[:len(parts)-reader.Len()]
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// expandEntry returns the entry with arbitrary bytes as its bodies. The caller releases its Buffer.
func (s entrySummary) expandEntry() Entry {
	buffer, offset := bufferpool.Allocate(s.payloadBytes), 0
	for reader := codec.NewReader(s.parts); reader.Len() > 0; offset += int(reader.ReadUvarint()) {
		offset += copy(buffer.Data[offset:], reader.ReadBytes())
	}
	return Entry{Term: s.term, Type: s.entryType, Data: buffer.Data, Buffer: buffer}
}

// writeDrainedRecord states that the log continues at firstIndex with the summaries after the first skippedCount of encoded.
func (r *Replica) writeDrainedRecord(firstIndex uint64, skippedCount int, location wal.Location, encoded []byte) wal.Location {
	return r.writeRecord(Entry{}, recordDrained, firstIndex, uint64(skippedCount), location.Position, uint64(location.Length), xxhash.Sum64(encoded))
}

// replayDrainedRecord reads the fields of writeDrainedRecord. The checkpoint has retained the WAL that they refer to.
func (r *Replica) replayDrainedRecord(reader *codec.Reader) error {
	firstIndex, skippedCount := reader.ReadUvarint(), reader.ReadUvarint()
	location, checksum := wal.Location{Position: reader.ReadUvarint(), Length: uint32(reader.ReadUvarint())}, reader.ReadUvarint()
	if reader.Err() != nil || firstIndex != r.log.getLastIndex()+1 {
		return fmt.Errorf("%w: firstIndex=%d does not follow lastIndex=%d", vfs.ErrCorrupt, firstIndex, r.log.getLastIndex())
	}
	encoded, err := r.host.ReadBlocking(location)
	if err != nil {
		return err
	}
	summaries, err := decodeSummaries(encoded)
	if actual := xxhash.Sum64(encoded); err != nil || actual != checksum || skippedCount > uint64(len(summaries)) {
		return fmt.Errorf("%w: summaries at position %d: %w", vfs.ErrCorrupt, location.Position,
			cmp.Or(err, fmt.Errorf("checksum=%x, expected %x, with skippedCount=%d of %d", actual, checksum, skippedCount, len(summaries))))
	}
	for _, summary := range summaries[skippedCount:] {
		entry := summary.expandEntry()
		r.drainedLocation = summary.location
		r.log.putEntry(r.log.getLastIndex()+1, entry, summary.location)
		r.applyThrough(r.log.getLastIndex())
		entry.Buffer.Release()
	}
	r.drainedLocation = wal.Location{}
	r.log.compact(math.MaxUint64)
	return nil
}

func (r *Replica) assertApplied(index uint64) {
	if r.log.appliedIndex != index {
		panic(fmt.Sprintf("group %d: appliedIndex=%d after the buffered entry at index %d", r.groupID, r.log.appliedIndex, index))
	}
}
