package groupstate

import (
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// Archive describes what the bucket holds of a log. It is immutable.
type Archive struct {
	// Head is the last segment of the log's chain, and Chained is what that chain holds.
	Head    SegmentID
	Chained Progress
	// Uploaded also counts the packs, which only a restore reads.
	Uploaded Progress
	// LocalStart ends the appends that only the chain holds. Invariant: LocalStart.Offset <= Chained.End.Offset.
	LocalStart logstore.Boundary
	FenceTime  int64 // No fence of the log has a higher commit time.
}

// SegmentID names one upload of a segment. Sequence counts from 1.
type SegmentID struct{ LogEpoch, Sequence, Term, Nonce uint64 }

// Progress is the state of a log that some objects describe.
type Progress struct {
	End         logstore.Boundary // They have each append below it, or the key of one that was trimmed.
	KeyTime     int64             // They have the fences up to this commit time. 0 if no keys have been exported.
	StartOffset uint64
	KeyHorizon  int64 // As in Log.GetExpiryHorizon.
}

// Covers reports whether log has not changed since p.
func (p Progress) Covers(log *Log) bool {
	return p.End.Offset >= log.EndOffset && p.KeyTime >= log.LastTime &&
		p.StartOffset >= log.Start.Offset && p.KeyHorizon >= log.GetExpiryHorizon()
}

// Includes reports whether p has all that other has.
func (p Progress) Includes(other Progress) bool { return p.mergeWith(other) == p }

func (p Progress) mergeWith(other Progress) Progress {
	return Progress{
		End: SelectLater(p.End, other.End), KeyTime: max(p.KeyTime, other.KeyTime),
		StartOffset: max(p.StartOffset, other.StartOffset), KeyHorizon: max(p.KeyHorizon, other.KeyHorizon),
	}
}

// SelectLater returns the boundary with the higher offset, and a if they are equal.
func SelectLater(a, b logstore.Boundary) logstore.Boundary {
	if b.Offset > a.Offset {
		return b
	}
	return a
}

// GetArchive returns the log's Archive, also before its first upload.
func (l *Log) GetArchive() Archive {
	if l.Archive == nil {
		return Archive{FenceTime: l.LastTime}
	}
	return *l.Archive
}

// GetLocalStart returns the start of the appends that the replicas store.
func (l *Log) GetLocalStart() logstore.Boundary {
	return SelectLater(l.Start, l.GetArchive().LocalStart)
}

// GetLocalBytes returns the stored size of those appends.
func (l *Log) GetLocalBytes() uint64 { return l.EndByte - l.GetLocalStart().Byte }

// RecordFence makes the next uploads look for the fences up to commitTime.
func (l *Log) RecordFence(commitTime int64) {
	if l.Archive != nil {
		l.Archive = new(*l.Archive)
		l.Archive.FenceTime = commitTime
	}
}

// AddSegment extends the log's chain, unless another segment has taken the sequence number. From format version 5,
// progress can be below that of the chain.
func (b Batch) AddSegment(logID uint64, segment SegmentID, progress Progress) Batch {
	return progress.encode(segment.encode(b.addFields(commandAddSegment, logID)))
}

// AddPack records that a pack has brought the log's uploads to progress.
func (b Batch) AddPack(logID uint64, progress Progress) Batch {
	return progress.encode(b.addFields(commandAddPack, logID))
}

// Evict drops the replicas' copies of the appends below localStart, if the chain has them.
func (b Batch) Evict(logID uint64, localStart logstore.Boundary) Batch {
	return appendBoundary(b.addFields(commandEvict, logID), localStart)
}

// SetKeyHasher sets Log.KeyHasher. It precedes every key of the log.
func (b Batch) SetKeyHasher(logID uint64, hasher *keyindex.TenantHasher) Batch {
	return hasher.Encode(b.addFields(commandSetKeyHasher, logID))
}

func (l *Log) applyArchiveCommand(indexes *Indexes, kind, logID uint64, reader *codec.Reader) {
	archive := l.GetArchive()
	switch kind {
	case commandAddSegment:
		if segment, progress := readSegmentID(reader), readProgress(reader); segment.Sequence == archive.Head.Sequence+1 {
			if progress.End.Offset < archive.Chained.End.Offset { // It follows missing segments, which packs do not replace.
				archive.Uploaded = Progress{}
			}
			archive.Head, archive.Chained, archive.Uploaded = segment, progress, archive.Uploaded.mergeWith(progress)
		}
	case commandAddPack:
		archive.Uploaded = archive.Uploaded.mergeWith(readProgress(reader))
	case commandEvict:
		if localStart := readBoundary(reader); localStart.Offset <= archive.Chained.End.Offset {
			archive.LocalStart = SelectLater(archive.LocalStart, localStart)
		}
	case commandAdoptArchive:
		l.Start, archive = readBoundary(reader), *readArchive(reader)
	}
	l.Archive = &archive
	indexes.Logs.Trim(logID, archive.LocalStart.Offset)
}

func appendBoundary(buffer []byte, b logstore.Boundary) []byte {
	return codec.AppendUvarints(buffer, b.Offset, b.Byte, uint64(b.PreviousCommitTime))
}

func (s SegmentID) encode(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, s.LogEpoch, s.Sequence, s.Term, s.Nonce)
}

func readSegmentID(reader *codec.Reader) SegmentID {
	return SegmentID{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
}

func (p Progress) encode(buffer []byte) []byte {
	return codec.AppendUvarints(appendBoundary(buffer, p.End), uint64(p.KeyTime), p.StartOffset, uint64(p.KeyHorizon))
}

func readProgress(reader *codec.Reader) Progress {
	return Progress{readBoundary(reader), int64(reader.ReadUvarint()), reader.ReadUvarint(), int64(reader.ReadUvarint())}
}

func (a *Archive) encode(buffer []byte) []byte {
	buffer = a.Uploaded.encode(a.Chained.encode(a.Head.encode(buffer)))
	return codec.AppendUvarints(appendBoundary(buffer, a.LocalStart), uint64(a.FenceTime))
}

func readArchive(reader *codec.Reader) *Archive {
	return &Archive{
		Head: readSegmentID(reader), Chained: readProgress(reader), Uploaded: readProgress(reader),
		LocalStart: readBoundary(reader), FenceTime: int64(reader.ReadUvarint()),
	}
}

// MakeKey hashes a key of the log.
func (l *Log) MakeKey(hasher keyindex.Hasher, raw []byte) keyindex.Key {
	if l.KeyHasher != nil {
		return l.KeyHasher.MakeKey(raw)
	}
	return hasher.MakeKey(l.TenantID, raw)
}
