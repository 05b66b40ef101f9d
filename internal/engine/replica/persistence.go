package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// The first field of a replica's WAL record. All fields are unsigned varints.
const (
	recordEntry    = 1 // index, term, entry type, distance to the commit index, then the payload
	recordVote     = 2 // term, vote
	recordSnapshot = 3 // an encoded Snapshot
	// An encoded Snapshot above maxSnapshotRecordBytes is split. Both kinds have the part's offset, then the part.
	recordSnapshotPart     = 4
	recordLastSnapshotPart = 5
	// From format version 5 on.
	recordBuffered = 6 // a payload or a block of summaries, which only a recordDrained makes reachable
	recordDrained  = 7 // first index, number of skipped summaries, position, size and XXH64 of a block of summaries
)

// maxSnapshotRecordBytes is far below a WAL segment, which a record cannot exceed.
const maxSnapshotRecordBytes = 256 << 10

// writeSnapshot writes an encoded Snapshot. Only its last record has an effect in Replay.
func (r *Replica) writeSnapshot(encoded []byte) {
	if len(encoded) <= maxSnapshotRecordBytes {
		r.writeRecord(Entry{Data: encoded}, recordSnapshot)
		return
	}
	offset := 0
	for ; len(encoded)-offset > maxSnapshotRecordBytes; offset += maxSnapshotRecordBytes {
		r.writeRecord(Entry{Data: encoded[offset:][:maxSnapshotRecordBytes]}, recordSnapshotPart, uint64(offset))
	}
	r.writeRecord(Entry{Data: encoded[offset:]}, recordLastSnapshotPart, uint64(offset))
}

func (r *Replica) writeRecord(content Entry, fields ...uint64) wal.Location {
	r.header = codec.AppendUvarints(r.header[:0], fields...)
	location := r.host.AppendRecord(r.header, content.Data, content.Buffer)
	r.writtenPosition = location.End()
	return location
}

// writeEntry stores the commit index with the entry, so a change of it alone costs no write.
func (r *Replica) writeEntry(index uint64, entry Entry, commitIndex uint64) {
	location := r.drainedLocation
	if location.Length == 0 {
		location = r.writeRecord(entry, recordEntry, index, entry.Term, uint64(entry.Type), index-min(commitIndex, index))
	}
	r.log.putEntry(index, entry, location)
}

// writeToLog carries out a MsgStorageAppend, but for its responses.
func (r *Replica) writeToLog(message *raftpb.Message) {
	if term, vote := message.GetTerm(), message.GetVote(); message.Term != nil && (term != r.log.term || vote != r.log.vote) {
		r.log.term, r.log.vote = term, vote
		r.writeRecord(Entry{}, recordVote, term, vote)
	}
	if message.Snapshot != nil {
		snapshot, err := DecodeSnapshot(message.Snapshot.Data)
		if err != nil {
			panic(fmt.Sprintf("group %d: raft returned another snapshot than it was given: %v", r.groupID, err))
		}
		r.writeSnapshot(message.Snapshot.Data)
		r.installSnapshot(snapshot)
	}
	for _, stub := range message.Entries {
		entry := Entry{Term: stub.GetTerm(), Type: stub.GetType(), Data: stub.Data}
		// Raft creates only a leader's first entry and its configuration changes by itself.
		if len(r.incoming) > 0 {
			entry = r.incoming[stub.GetIndex()-r.incomingIndex]
		}
		r.writeEntry(stub.GetIndex(), entry, max(message.GetCommit(), r.log.appliedIndex))
	}
}

// IsSnapshotRecord reports whether Replay of record would install a snapshot.
func IsSnapshotRecord(record []byte) bool {
	return len(record) > 0 && (record[0] == recordSnapshot || record[0] == recordLastSnapshotPart)
}

// Replay applies a WAL record that the replica wrote before a restart. record is what follows the
// host's own prefix, and location is that of the whole record.
func (r *Replica) Replay(record []byte, location wal.Location) error {
	if location.Position < r.replayPosition {
		return nil
	}
	reader := codec.NewReader(record)
	switch kind := reader.ReadUvarint(); kind {
	case recordEntry:
		index := reader.ReadUvarint()
		entry := Entry{Term: reader.ReadUvarint(), Type: raftpb.EntryType(reader.ReadUvarint())}
		commitDistance := reader.ReadUvarint()
		entry.Data = reader.PeekRest()
		if reader.Err() != nil || index > r.log.getLastIndex()+1 || commitDistance > index {
			break
		}
		if index > r.log.appliedIndex {
			r.hasReplayedRewrite = r.hasReplayedRewrite || index <= r.log.getLastIndex() && r.log.getInfo(index).term == entry.Term
			r.log.putEntry(index, entry, location)
			r.applyThrough(index - commitDistance)
		}
		return nil
	case recordBuffered:
		return nil
	case recordDrained:
		if err := r.replayDrainedRecord(&reader); err != nil {
			return fmt.Errorf("group %d: replay the buffered entries of the WAL record at position %d: %w", r.groupID, location.Position, err)
		}
		return nil
	case recordVote:
		r.log.term, r.log.vote = reader.ReadUvarint(), reader.ReadUvarint()
		if reader.Err() == nil {
			return nil
		}
	case recordSnapshot:
		if snapshot, err := DecodeSnapshot(reader.PeekRest()); err == nil {
			r.installSnapshot(snapshot)
			return nil
		}
	case recordSnapshotPart, recordLastSnapshotPart:
		offset := reader.ReadUvarint() // 0 discards the parts that a crash has left without their last one.
		if reader.Err() != nil || offset != 0 && offset != uint64(len(r.replayedParts)) {
			break
		}
		if r.replayedParts = append(r.replayedParts[:offset], reader.PeekRest()...); kind == recordSnapshotPart {
			return nil
		}
		if snapshot, err := DecodeSnapshot(r.replayedParts); err == nil {
			r.replayedParts = nil
			r.installSnapshot(snapshot)
			return nil
		}
	}
	return fmt.Errorf("%w: group %d: WAL record at position %d is malformed or does not follow index %d",
		vfs.ErrCorrupt, r.groupID, location.Position, r.log.getLastIndex())
}

// EncodeCheckpoint appends the replica's state at its applied index, and returns the position from
// which Replay must see its records. endPosition is the end of the WAL. Unapplied entries below
// stalePosition are written again, so that a group without a quorum does not pin the WAL.
func (r *Replica) EncodeCheckpoint(buffer []byte, stalePosition, endPosition uint64) ([]byte, uint64) {
	replayPosition := endPosition
	if firstIndex := r.log.appliedIndex + 1; firstIndex <= r.log.getLastIndex() {
		if r.log.getInfo(firstIndex).position < stalePosition || r.hasReplayedRewrite {
			for index := firstIndex; index <= r.log.getLastIndex(); index++ {
				r.writeEntry(index, r.log.getEntry(index), r.log.appliedIndex)
			}
		}
		replayPosition = r.log.getInfo(firstIndex).position
	}
	r.hasReplayedRewrite = false
	buffer = codec.AppendUvarints(buffer, r.id, r.log.term, r.log.vote, replayPosition)
	// Other fields follow this snapshot, so the term history takes the place of its state, which has a size.
	snapshot := r.CaptureSnapshot(r.log.terms.encode(nil))
	snapshot.terms = nil
	return snapshot.encode(buffer), replayPosition
}

// DecodeCheckpoint returns the replica that EncodeCheckpoint described. The caller checks reader.Err.
func DecodeCheckpoint(options Options, reader *codec.Reader) *Replica {
	r := New(options, reader.ReadUvarint(), nil)
	r.log.term, r.log.vote, r.replayPosition = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	snapshot := readSnapshot(reader)
	snapshot.readTerms(new(codec.NewReader(snapshot.State)))
	r.log.resetToSnapshot(snapshot)
	return r
}

// Compact forgets the applied entries that the WAL no longer has, which are those below firstPosition.
func (r *Replica) Compact(firstPosition uint64) {
	r.catchUpRaft()
	r.log.compact(firstPosition)
}
