// Package groupstate is the replicated state machine of a group: its commands, and the small state
// that names the group's records and keys.
//
// An entry's payload is a sequence of commands. In format version 1 a command is its kind, its
// subject and its further fields, as listed in command.go. Numbers are unsigned varints, and sized
// bytes are a varint size and then the bytes. The WAL and the transport supply the checksums.
//
// The leader has made every decision before it proposes, so applying a command cannot fail.
package groupstate

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/idmap"
	"github.com/hollowmere/fairlog/internal/platform/snapshotlist"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Phase is the stage of a log's life in its group.
type Phase uint8

// The phases.
const (
	Active    Phase = iota
	Importing       // A move or a restore is filling the log.
	Sealed          // A move is about to replace the log.
)

// Log describes one tenant's log. Nothing in it depends on a Raft index, so it can move between groups. Only Timeline
// depends on its group's clock; in a detached log that clock shows 0.
//
// Each field has a row in logFields and a field in LogDescriptor. The values that it refers to are immutable.
type Log struct {
	TenantID   uint64
	KeyHasher  *keyindex.TenantHasher // Replaces Indexes.Hasher for a restored tenant.
	Phase      Phase
	Start      logstore.Boundary
	EndOffset  uint64
	EndByte    uint64
	FirstTime  int64 // Commit time of the first append or fence; 0 before it.
	LastTime   int64 // Commit time of the last append, fence or change of a consumer.
	KeyHorizon int64 // Keys older than this may be forgotten.
	// KeyHorizonDate is the time of KeyHorizon by the clocks at its expiry: their time minus its age. 0 if unknown.
	KeyHorizonDate int64
	Timeline       Timeline
	Archive        *Archive // Nil before the first upload.
	// FirstEpochAlias repeats that of the tenant, whose record a recovery of the metadata can lose.
	FirstEpochAlias uint64
	// StreamHorizon is the commit time below which floors have replaced the index entries of streams, and StreamRenewalTime
	// that of the last of those floors. A restore and a recovery can lack floors, so they reset both.
	StreamHorizon, StreamRenewalTime int64
	// ExpiryLimit bounds GetExpiryHorizon. It is 0 until the log has streams, and then rises to a StreamHorizon whose
	// floors the archive has.
	ExpiryLimit int64
	// StreamDigestStart is 1 plus the offset from which every key digest covers its append's streams. It is 0 before the first that does.
	StreamDigestStart uint64
	Consumers         *Consumers
}

func readBoundary(reader *codec.Reader) logstore.Boundary {
	return logstore.Boundary{Offset: reader.ReadUvarint(), Byte: reader.ReadUvarint(), PreviousCommitTime: int64(reader.ReadUvarint())}
}

// State is a group's applied state.
type State struct {
	Logs     map[uint64]*Log
	LastTime int64 // Highest commit time of any log.
	// MetadataVersion is the oldest metadata that a leader may act on. In the metadata group it is
	// also the index of the last command.
	MetadataVersion uint64
	// CreationTerm is the Raft term of the metadata by which the last log was created, or 0 before format version 5.
	CreationTerm uint64
	// Elapsed is the clock that ages are measured with. Leaders advance it by their monotonic clocks, so it never
	// runs faster than real time, and stands still while all replicas are down. It is 0 in format version 1.
	Elapsed int64

	drops             []drop // Oldest first. It has every drop whose version exceeds unrecordedVersion.
	unrecordedVersion uint64

	// KeepsLogs makes Apply skip the drop of a complete log, which a recovery may need, and add each fence to
	// DeferredFences, by log ID. Neither is encoded.
	KeepsLogs      bool
	DeferredFences map[uint64][]DeferredFence
	// OmittedTrimOffsets is set with KeepsLogs. Apply then skips each trim and key horizon, which may never have been
	// committed, and adds the trims' offsets to it, by tenant ID.
	OmittedTrimOffsets map[uint64]uint64

	// Not encoded. See TrackElapsed, GetUnreportedObservation and GetMinCorrectableElapsed.
	observation, unreportedObservation ClockObservation
	minCorrectableElapsed              int64

	// appliedLogs caches Logs for Apply, which alone changes Logs within stagedTerm.
	appliedLogs idmap.Map[Log]
	// capturedLogs has the same logs as Logs, from Capture until EndCaptures. Otherwise it is nil.
	capturedLogs *snapshotlist.List[Log, Log]

	stagedTerm uint64
	staged     map[uint64][]Chunk // Of the unpublished uploads of stagedTerm.
}

// Chunk is a staged part of an upload. It is the only state that refers to one node's WAL, so the
// receiver of a snapshot replaces it by its own copy.
type Chunk struct {
	Record wal.Location // The whole WAL record, which has the checksum.
	Offset uint32       // Of the chunk in Record.
	Length uint32
}

// GetLocation returns the location of the chunk's bytes.
func (c Chunk) GetLocation() wal.Location { return c.Record.Slice(int(c.Offset), int(c.Length)) }

// Encode appends the chunk's description to buffer.
func (c Chunk) Encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, c.Record.Position, uint64(c.Record.Length), uint64(c.Offset), uint64(c.Length))
}

// DecodeChunk is the inverse of Chunk.Encode. The caller checks reader.Err.
func DecodeChunk(reader *codec.Reader) Chunk {
	return Chunk{
		Record: wal.Location{Position: reader.ReadUvarint(), Length: uint32(reader.ReadUvarint())},
		Offset: uint32(reader.ReadUvarint()), Length: uint32(reader.ReadUvarint()),
	}
}

// New returns the state of a group without logs.
func New() *State {
	return &State{Logs: map[uint64]*Log{}, staged: map[uint64][]Chunk{}}
}

func (s *State) sortLogIDs() []uint64 { return slices.Sorted(maps.Keys(s.Logs)) }

// CountRetainedBytes returns the stored size of all appends that the replicas keep.
func (s *State) CountRetainedBytes() (totalBytes uint64) {
	for _, log := range s.Logs {
		totalBytes += log.GetLocalBytes()
	}
	return totalBytes
}

// ListStagedChunks returns the staged chunks, ordered by upload and then by position in the upload.
func (s *State) ListStagedChunks() (chunks []*Chunk) {
	for _, uploadID := range slices.Sorted(maps.Keys(s.staged)) {
		for index := range s.staged[uploadID] {
			chunks = append(chunks, &s.staged[uploadID][index])
		}
	}
	return chunks
}

// HasStagedChunks reports whether an upload is neither published nor aborted.
func (s *State) HasStagedChunks() bool { return len(s.staged) > 0 }

// LimitToStaged returns the lower of position and the position of the oldest staged chunk.
func (s *State) LimitToStaged(position uint64) uint64 {
	for _, chunks := range s.staged {
		for _, chunk := range chunks { // After an interrupted rewrite of entries, positions need not ascend.
			position = min(position, chunk.Record.Position)
		}
	}
	return position
}
