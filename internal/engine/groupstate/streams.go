package groupstate

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// streamVersion has the arguments of PutStreamVersion.
type streamVersion struct {
	logID, version uint64
	stream         keyindex.StreamKey
	location       keyindex.StreamLocation
}

// collectStreamVersions defers the puts, so that the cache misses of a batch of appends overlap.
func (x *Indexes) collectStreamVersions(logID uint64, log *Log, envelope *record.Append) {
	var buffer [4]record.StreamRange
	ranges, _, err := envelope.DecodeStreams(buffer[:0])
	if err != nil {
		panic(fmt.Sprintf("log %d: committed append: %v", logID, err))
	}
	location := keyindex.StreamLocation{CommitTime: envelope.CommitTime, FirstOffset: envelope.FirstOffset, BodyBytes: envelope.BodyBytes}
	for _, r := range ranges {
		stream := keyindex.StreamKey(log.MakeKey(x.Hasher, r.Name).Hash)
		for index := range r.RecordCount {
			x.streamVersions = append(x.streamVersions, streamVersion{logID, r.FirstVersion + index, stream, location})
		}
	}
}

func (x *Indexes) putStreamVersions() {
	for _, v := range x.streamVersions {
		x.Keys.PrefetchStreamVersion(v.stream, v.version)
	}
	for _, v := range x.streamVersions {
		x.Keys.PutStreamVersion(v.logID, v.stream, v.version, v.location)
	}
	x.streamVersions = x.streamVersions[:0]
}

// SetHorizons passes the horizons of log to the key index. An entry of a stream outlasts the key of its append, because
// the key horizon waits until the archive has the floors.
func (x *Indexes) SetHorizons(logID uint64, log *Log) {
	x.Keys.SetHorizon(logID, log.KeyHorizon)
	x.Keys.SetStreamHorizon(logID, min(log.KeyHorizon, log.StreamHorizon))
}

// RenewStreams stores floors with commitTime, and then raises Log.StreamHorizon to horizon, unless that is 0.
func (b Batch) RenewStreams(logID uint64, commitTime int64, floors []keyindex.StreamFloor, horizon int64) Batch {
	return codec.AppendBytes(b.addFields(commandRenewStreams, logID, uint64(commitTime), uint64(horizon)), keyindex.EncodeStreamFloors(floors, commitTime))
}

// applyRenewStreams counts the floors as fences, which copies and uploads select by their commit times.
func (s *State) applyRenewStreams(indexes *Indexes, logID uint64, log *Log, reader *codec.Reader) {
	commitTime, horizon := int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	if err := indexes.Keys.Import(logID, reader.ReadBytes()); err != nil {
		panic(fmt.Sprintf("log %d: committed page of floors: %v", logID, err))
	}
	s.AdvanceTime(log, commitTime)
	log.RecordFence(commitTime)
	if horizon > log.StreamHorizon {
		log.StreamHorizon, log.StreamRenewalTime = horizon, commitTime
		indexes.SetHorizons(logID, log)
	}
}
