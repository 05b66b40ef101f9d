package shard

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// The first field of a WAL record. All fields are unsigned varints.
const (
	RecordReplica        = 1 // group ID, then a record of package replica
	RecordCreateReplica  = 2 // group ID, metadata version, replica ID, list of founding voters
	RecordDeleteReplica  = 3 // group ID, metadata version
	RecordMarks          = 4 // marks of other nodes
	RecordCopiedData     = 5 // a staged chunk of a snapshot, which only a checkpoint makes reachable
	RecordSnapshotCopied = 6 // group ID; the group's next snapshot needs a checkpoint after this record
)

// appendRecord writes a WAL record that consists of fields and payload.
func (s *Shard) appendRecord(payload []byte, fields ...uint64) wal.Location {
	return s.wal.Append(s.encodePrefix(nil, fields...), payload)
}

// encodePrefix returns fields followed by header, in memory that the next call reuses.
func (s *Shard) encodePrefix(header []byte, fields ...uint64) []byte {
	s.loop.AssertOwner()
	s.prefix = append(codec.AppendUvarints(s.prefix[:0], fields...), header...)
	return s.prefix
}
