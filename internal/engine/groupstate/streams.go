package groupstate

import (
	"cmp"
	"fmt"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// streamVersion has the arguments of PutStreamVersion.
type streamVersion struct {
	logID, version uint64
	cacheOwner     uint64 // 0 if the version is not cached.
	stream         keyindex.StreamKey
	location       keyindex.StreamLocation
}

// collectStreamVersions defers the puts, so that the cache misses of a batch of appends overlap.
func (x *Indexes) collectStreamVersions(logID uint64, log *Log, envelope *record.Append, isCached bool) {
	var buffer [4]record.StreamRange
	ranges, _, err := envelope.DecodeStreams(buffer[:0])
	if err != nil {
		panic(fmt.Sprintf("log %d: committed append: %v", logID, err))
	}
	if len(ranges) == 0 {
		return
	}
	log.updateStreamDigestStart(envelope, isCached)
	log.InitializeExpiryLimit()
	var cacheOwner uint64
	if isCached {
		cacheOwner = GetStreamCacheOwner(x.Keys, logID, log)
	}
	location := keyindex.StreamLocation{CommitTime: envelope.CommitTime, FirstOffset: envelope.FirstOffset, BodyBytes: envelope.BodyBytes}
	for _, r := range ranges {
		stream := keyindex.StreamKey(log.MakeKey(x.Hasher, r.Name).Hash)
		for index := range r.RecordCount {
			x.streamVersions = append(x.streamVersions, streamVersion{logID, r.FirstVersion + index, cacheOwner, stream, location})
		}
	}
}

// GetStreamCacheOwner returns the owner under which the cache of keys has the applied versions of the streams of an active
// log. Every replica stores them, so a new leader has them. Only Apply extends a Log: a snapshot and a recovery replace it.
func GetStreamCacheOwner(keys *keyindex.Index, logID uint64, log *Log) uint64 {
	return keys.GetStreamCacheOwner(logID, log)
}

func (x *Indexes) putStreamVersions() {
	if len(x.streamVersions) == 0 {
		return
	}
	cache := x.Keys.GetStreamCache()
	for _, v := range x.streamVersions {
		cache.PrefetchTable(v.cacheOwner, v.stream)
		x.Keys.PrefetchStreamVersion(v.stream, v.version)
	}
	for _, v := range x.streamVersions {
		cache.PrefetchVersion(v.cacheOwner, v.stream)
	}
	for _, v := range x.streamVersions {
		x.Keys.PutStreamVersion(v.logID, v.stream, v.version, v.location)
		if v.cacheOwner != 0 {
			cache.OfferVersion(v.cacheOwner, v.stream, v.version)
		}
	}
	x.streamVersions = x.streamVersions[:0]
}

// updateStreamDigestStart precedes InitializeExpiryLimit for an append with streams. hasAppliedAll is false if l can have skipped appends.
func (l *Log) updateStreamDigestStart(envelope *record.Append, hasAppliedAll bool) {
	switch isDigested := envelope.HasDigestedStreams(); {
	case !isDigested && l.StreamDigestStart != 0:
		l.StreamDigestStart = max(l.StreamDigestStart, 1+envelope.GetEndOffset())
	case !isDigested || l.StreamDigestStart != 0:
	case l.ExpiryLimit == 0 && hasAppliedAll:
		l.StreamDigestStart = 1
	default:
		l.StreamDigestStart = 1 + envelope.FirstOffset
	}
}

// MayHaveUndigestedStreams reports whether the append at offset can have streams that its key digest omits.
func (l *Log) MayHaveUndigestedStreams(offset uint64) bool {
	return l.ExpiryLimit != 0 && (l.StreamDigestStart == 0 || 1+offset < l.StreamDigestStart)
}

// InitializeExpiryLimit records that the log has streams, none of whose entries precedes its key horizon.
func (l *Log) InitializeExpiryLimit() {
	if l.ExpiryLimit == 0 {
		l.ExpiryLimit = max(l.KeyHorizon, 1)
	}
}

// EstimateStreamIndexBytes returns the disk space that the streams of l, whose ID is logID, take in keys.
func (l *Log) EstimateStreamIndexBytes(keys *keyindex.Index, logID uint64) uint64 {
	if l.ExpiryLimit == 0 {
		return 0
	}
	return keys.EstimateStreamBytes(logID)
}

// GetExpiryHorizon returns the commit time below which nothing of a trimmed append is needed: neither its key, nor the
// index entries of its streams. The archive deletes by it.
func (l *Log) GetExpiryHorizon() int64 { return min(l.KeyHorizon, cmp.Or(l.ExpiryLimit, l.KeyHorizon)) }

// GetStreamExpiry returns the commit time below which the index entries of the log's streams have expired, or 0.
func (l *Log) GetStreamExpiry() int64 { return min(l.KeyHorizon, l.ExpiryLimit) }

// MergeExpiryLimits returns the ExpiryLimit of a log that combines two states of it, with the higher of their key horizons.
func MergeExpiryLimits(a, b *Log) int64 {
	if a.ExpiryLimit == 0 && b.ExpiryLimit == 0 {
		return 0
	}
	return max(cmp.Or(a.ExpiryLimit, a.KeyHorizon), cmp.Or(b.ExpiryLimit, b.KeyHorizon))
}

// LimitExpiry raises Log.ExpiryLimit to commitTime.
func (b Batch) LimitExpiry(logID uint64, commitTime int64) Batch {
	return b.addFields(commandLimitExpiry, logID, uint64(commitTime))
}

// SetHorizons passes the horizons of log to the key index.
func (x *Indexes) SetHorizons(logID uint64, log *Log) {
	x.Keys.SetHorizon(logID, log.KeyHorizon)
	x.Keys.SetStreamHorizon(logID, log.GetStreamExpiry())
}

// RenewStreams stores page, which has floors with commitTime, and then raises Log.StreamHorizon to horizon, unless that is 0.
func (b Batch) RenewStreams(logID uint64, commitTime int64, page []byte, horizon int64) Batch {
	return codec.AppendBytes(b.addFields(commandRenewStreams, logID, uint64(commitTime), uint64(horizon)), page)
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
	}
}
