package leader

import (
	"fmt"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// tenantStreams is a leader's state of one log's streams.
//
// An append pins its streams from its acceptance until it is applied or refused. So a stream that is not pinned has no
// unapplied record, and the cache or the key index has its version. Appends share a pin, and do not wait for each other.
type tenantStreams struct {
	pins        pinTable
	cacheOwner  uint64
	cachedLog   *groupstate.Log // The applied log of cacheOwner. Nil before the log exists.
	isRenewing  bool
	queuedReads []queuedAppendRead // Oldest first. startQueuedReads is posted while there are any.
}

type pinnedStream struct {
	key      keyindex.StreamKey
	version  uint64 // Once all proposals are applied. Valid if isKnown.
	pinCount int
	// isSearching is set while a search, which has a pin of its own, runs for waiters.
	isKnown, isSearching bool
	pacing               keyindex.Pacing // Of that search's last lookup.
	waiters              []*operation
	next                 *pinnedStream // In its bucket of a pinTable.
}

// getStreams returns the state of the tenant's streams, or the refusal of their use.
func (t *tenant) getStreams() (*tenantStreams, *fairlogv1.Failure) {
	if t.streams != nil && t.streams.cachedLog != nil {
		return t.streams, nil
	}
	if t.closed != nil {
		return nil, t.closed
	}
	if failure := metadata.CheckStreamFormat(t.set.metadata.GetFormatVersion()); failure != nil {
		return nil, failure
	}
	t.leadership.requireFormatVersion()
	if t.streams == nil {
		t.streams = &tenantStreams{pins: newPinTable()}
	}
	t.streams.cachedLog = t.leadership.state.Logs[t.logID]
	t.streams.cacheOwner = groupstate.GetStreamCacheOwner(t.set.keys, t.logID, t.streams.cachedLog)
	return t.streams, nil
}

func (t *tenant) makeStreamKey(name []byte) keyindex.StreamKey {
	return keyindex.StreamKey(t.makeKey(name).Hash)
}

func (t *tenant) pinStream(key keyindex.StreamKey) *pinnedStream {
	stream := *t.streams.pins.findLink(key)
	if stream == nil {
		stream = t.streams.pins.addStream(key)
		stream.version, stream.isKnown = t.set.keys.GetStreamCache().GetVersion(t.streams.cacheOwner, key)
	}
	stream.pinCount++
	return stream
}

func (t *tenant) unpinStream(stream *pinnedStream) {
	if stream.pinCount--; stream.pinCount == 0 {
		t.streams.pins.removeStream(stream)
	}
}

// pinStreams continues with checkPredecessor once the versions of the accepted append's streams are known.
func (op *operation) pinStreams() {
	t, appended := op.tenant, op.request.Streams.Streams
	if _, failure := t.getStreams(); failure != nil {
		op.refuse(failure)
		return
	}
	for index := range appended {
		if t.keyHasher != nil {
			appended[index].Key = t.makeStreamKey(appended[index].Name)
		}
		op.streams = append(op.streams, t.pinStream(appended[index].Key))
	}
	op.unknownStreamCount = 1 // A search can end before it returns.
	for index := 0; index < len(op.streams); index++ {
		if stream := op.streams[index]; !stream.isKnown {
			op.unknownStreamCount++
			if stream.waiters = append(stream.waiters, op); !stream.isSearching {
				op.searchStream(stream, appended[index].ExpectedVersion)
			} else if stream.pacing == keyindex.Paced {
				op.isPaced = true
			}
		}
	}
	op.countKnownStream()
}

func (op *operation) countKnownStream() {
	if op.unknownStreamCount--; op.unknownStreamCount == 0 {
		op.checkPredecessor()
	}
}

func (op *operation) unpinStreams() {
	for _, stream := range op.streams {
		op.tenant.unpinStream(stream)
	}
	clear(op.streams)
	op.streams = op.streams[:0]
}

// searchStream finds the version of stream in the key index. op, its first waiter, pays for the disk lookups.
func (op *operation) searchStream(stream *pinnedStream, probableVersion uint64) {
	t := op.tenant
	maxWait := min(maxLookupQueueTime, (op.deadline-t.set.loop.Now())/2) // The lookup of op's key may have waited already.
	stream.isSearching, stream.pinCount = true, stream.pinCount+1
	selectPacing := func() keyindex.Pacing { // A search can outlast the pacing, and later appends wait for it too.
		stream.pacing = op.selectLookupPacing()
		return stream.pacing
	}
	t.findStreamVersion(stream.key, probableVersion, maxWait, selectPacing, func(version uint64, diskLookupCount int, failure *fairlogv1.Failure) {
		waiters := stream.waiters
		stream.version, stream.isKnown, stream.isSearching, stream.waiters = version, failure == nil, false, nil
		// The appends to the stream have waited, so this is still its applied version. Unused names cost no disk lookup,
		// and would evict other tenants' entries.
		if failure == nil && diskLookupCount > 0 {
			t.set.keys.GetStreamCache().SetVersion(t.streams.cacheOwner, stream.key, version)
		}
		op.chargeLookups(diskLookupCount)
		op.countLookups(diskLookupCount, failure)
		for _, op := range waiters {
			if failure != nil {
				op.refuseAsLate(failure)
			} else {
				op.countKnownStream()
			}
		}
		t.unpinStream(stream)
	})
}

// findStreamVersion passes done the version of a stream in the log that is applied at the time of the call.
func (t *tenant) findStreamVersion(
	key keyindex.StreamKey, probableVersion uint64, maxWait time.Duration, selectPacing func() keyindex.Pacing,
	done func(uint64, int, *fairlogv1.Failure),
) {
	t.set.keys.FindStreamVersion(keyindex.StreamQuery{
		LogID: t.logID, Stream: key, EndOffset: t.getApplied().EndOffset, ProbableVersion: probableVersion,
		StartDeadline: t.set.loop.Now() + maxWait, SelectPacing: selectPacing,
	}, func(version uint64, diskLookupCount int, err error) {
		done(version, diskLookupCount, t.checkLookupResult(err))
	})
}

// chargeLookups raises the cost of an accepted point append that is not yet queued. A bulk append has paid in advance.
func (op *operation) chargeLookups(diskLookupCount int) {
	if t := op.tenant; op.stage == stageWaiting && op.upload == nil {
		added := min(diskLookupCount*fairlogv1.StreamLookupCost, max(fairlogv1.MaxPointCost-op.item.Cost, 0))
		op.item.Cost, t.acceptedBytes = op.item.Cost+added, t.acceptedBytes+added
		t.pendingBytes, t.set.queuedBytes = t.pendingBytes+added, t.set.queuedBytes+added
	}
}

// checkVersions returns the refusal of an append whose expected versions differ from the proposed ones, or nil.
func (op *operation) checkVersions() *fairlogv1.Failure {
	var failure *fairlogv1.Failure
	if len(op.streams) > 0 {
		cpucache.PrefetchValue(op.request.Streams)
		op.prefetchPins()
	}
	for index, stream := range op.streams {
		if appended := &op.request.Streams.Streams[index]; appended.HasExpectedVersion && appended.ExpectedVersion != stream.version {
			failure = &fairlogv1.Failure{
				Outcome: fairlogv1.Outcome_NOT_STORED, Reason: fairlogv1.Reason_VERSION_MISMATCH, CurrentVersions: map[string]uint64{},
				Message: fmt.Sprintf("stream %q has version %d, expected %d", appended.Name, stream.version, appended.ExpectedVersion),
			}
			break
		}
	}
	for index := 0; failure != nil && index < len(op.streams); index++ {
		if appended := &op.request.Streams.Streams[index]; appended.HasExpectedVersion {
			failure.CurrentVersions[string(appended.Name)] = op.streams[index].version
		}
	}
	return failure
}

// encodeHeaders returns the append's headers with its streams.
func (op *operation) encodeHeaders() []byte {
	streams := op.request.Streams
	if !streams.HasRecords() {
		return op.request.Headers
	}
	var buffer [4]record.StreamRange
	isDigested := op.set.metadata.HasFormatVersion(metadata.FormatVersion5)
	return record.AppendStreams(slices.Clip(op.request.Headers), op.listStreamRanges(buffer[:0]), streams.Indexes, isDigested)
}

// listStreamRanges fills the empty ranges with the versions that the append's records would get now, or 1 before its pins.
func (op *operation) listStreamRanges(ranges []record.StreamRange) []record.StreamRange {
	for index, appended := range op.request.Streams.Streams {
		if appended.RecordCount == 0 {
			break
		}
		if ranges = append(ranges, record.StreamRange{Name: appended.Name, FirstVersion: 1}); len(op.streams) > 0 {
			ranges[index].FirstVersion += op.streams[index].version
		}
	}
	return ranges
}

// advanceVersions follows the assignment of op's offsets.
func (op *operation) advanceVersions() {
	for index, stream := range op.streams {
		stream.version += uint64(op.request.Streams.Streams[index].RecordCount)
	}
}
