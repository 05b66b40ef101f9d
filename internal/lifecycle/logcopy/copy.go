package logcopy

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	fetchRecordBytes = 1 << 20
	fetchKeyBytes    = 64 << 10
	fetchTimeout     = 10 * time.Second
	// busyRetryDelay follows a fetch that found the read queue full.
	busyRetryDelay = 50 * time.Millisecond
)

// Sink stores what a copy fetches. Each method calls done when it can take more, with false
// to end the copy.
type Sink interface {
	// SkipTo records that the source has trimmed or archived the appends below start.
	SkipTo(start logstore.Boundary, done func(ok bool))
	// StoreAppends stores consecutive appends, whose stored form is data.
	StoreAppends(data []byte, appends []record.Append, done func(ok bool))
	StoreKeys(page []byte, done func(ok bool))
}

// Copy names the part of one log that a Sink lacks, and the replica that has it.
type Copy struct {
	GroupID   uint32
	ReplicaID uint64
	BootID    uint64 // Of the source when it described Target.
	LogID     uint64
	TenantID  uint64          // Set only by a move, so that the source can tell it from a snapshot.
	Target    *groupstate.Log // The copy ends when the sink has all that this names.
	Offset    uint64          // The sink's end offset.
	SinceTime int64           // The sink has the keys up to this commit time.
	// AppliedIndex is set if the sink is a replica of the same group, which has the keys of the entries up to it.
	AppliedIndex uint64
	KeyCursor    []byte // The keys below it are not copied.

	IsRecovery, RenewsSnapshot bool // As in peerpb.Request.
	// OnKeyCursor, if set, receives a value for KeyCursor whenever the sink has stored a page that is not the last.
	OnKeyCursor func(cursor []byte)
	// OnLaterExpiry, if set, receives the source's stream expiry if that is above getMaxStreamExpiry once the sink has all
	// keys. The copy then fails, and one of a later Target needs only the keys after this one.
	OnLaterExpiry func(streamExpiry int64)
}

// getMaxStreamExpiry returns the highest stream expiry at which a source omits no entry of c whose floor follows Target.
// Such a floor can be unflushed or below the cursor, and a recovery without it would repeat the versions of its stream.
func (c *Copy) getMaxStreamExpiry() int64 {
	return max(c.SinceTime, c.Target.StreamHorizon, c.Target.ExpiryLimit)
}

// CopyLog passes sink the keys, and then the records, that part names. In this order the sink never skips an append
// whose key it lacks, so a recovery can continue from any part of a copy. isDropped means that the source no longer
// has the log.
func (s *Service) CopyLog(part Copy, sink Sink, done func(ok, isDropped bool)) {
	(&logCopy{Copy: part, Config: &s.config, sink: sink, done: done}).copyKeys(part.KeyCursor)
}

type logCopy struct {
	Copy
	*Config
	sink Sink
	done func(ok, isDropped bool)

	// The next records are fetched while the sink stores the last ones. The response is handled only
	// after that, and never if the sink has ended the copy.
	isStoring        bool
	deferredResponse func()
}

func (c *logCopy) fetch(request *peerpb.Request, handle func(source *groupstate.Log, response *peerpb.Response)) {
	request.GroupId, request.ReplicaId, request.LogId, request.TenantId = c.GroupID, c.ReplicaID, c.LogID, c.TenantID
	request.BootId, request.IsRecovery, request.RenewsSnapshot = c.Copy.BootID, c.IsRecovery, c.RenewsSnapshot
	handleResponse := func(response *peerpb.Response) {
		switch source, err := groupstate.DecodeLog(response.Log, nil); {
		case response.Failure.GetReason() == fairlogv1.Reason_THROTTLED:
			c.Loop.After(response.Failure.RetryAfter.AsDuration(), func() { c.fetch(request, handle) })
		case response.Failure != nil || err != nil:
			c.done(false, response.Failure == nil && len(response.Log) == 0)
		default:
			handle(source, response)
		}
	}
	c.Caller.Call(metadata.GetNodeID(c.ReplicaID), request, fetchTimeout, func(response *peerpb.Response) {
		if c.isStoring {
			c.deferredResponse = func() { handleResponse(response) }
		} else {
			handleResponse(response)
		}
	})
}

// continueWith returns a sink callback that calls next unless the sink ends the copy.
func (c *logCopy) continueWith(next func()) func(bool) {
	return func(ok bool) {
		if ok {
			next()
		} else {
			c.done(false, false)
		}
	}
}

func (c *logCopy) skipTo(start logstore.Boundary) {
	if target := c.Target; start.Offset > target.EndOffset { // The keys beyond Target have not been copied.
		start = logstore.Boundary{Offset: target.EndOffset, Byte: target.EndByte, PreviousCommitTime: target.LastTime}
	}
	c.Offset = start.Offset
	c.sink.SkipTo(start, c.continueWith(c.copyRecords))
}

func (c *logCopy) copyRecords() {
	if c.Offset < c.Target.GetLocalStart().Offset {
		c.skipTo(c.Target.GetLocalStart())
		return
	}
	if c.Offset >= c.Target.EndOffset {
		c.done(true, false)
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, Offset: c.Offset, EndOffset: c.Target.EndOffset}
	c.fetch(request, func(source *groupstate.Log, response *peerpb.Response) {
		if c.Offset < source.GetLocalStart().Offset {
			c.skipTo(source.GetLocalStart())
			return
		}
		appends, err := record.SplitVerified(response.Data)
		if err != nil || len(appends) == 0 || appends[0].FirstOffset != c.Offset {
			c.done(false, false)
			return
		}
		c.Offset = appends[len(appends)-1].GetEndOffset()
		if c.Offset >= c.Target.EndOffset {
			c.sink.StoreAppends(response.Data, appends, c.continueWith(c.copyRecords))
			return
		}
		c.isStoring = true
		c.copyRecords()
		c.sink.StoreAppends(response.Data, appends, c.continueWith(c.finishStoring))
	})
}

func (c *logCopy) finishStoring() {
	resume := c.deferredResponse
	c.isStoring, c.deferredResponse = false, nil
	if resume != nil {
		resume()
	}
}

func (c *logCopy) copyKeys(cursor []byte) {
	if c.SinceTime >= c.Target.LastTime {
		c.copyRecords()
		return
	}
	request := &peerpb.Request{
		Method: peerpb.Request_FETCH_KEYS, SinceTime: c.SinceTime, AppliedIndex: c.AppliedIndex, Data: cursor, MaxStreamExpiry: c.getMaxStreamExpiry(),
	}
	if c.TenantID != 0 && c.SinceTime > 0 {
		request.SinceTime++ // It is inclusive, and the run with the last copied key can be large.
	}
	c.fetch(request, func(source *groupstate.Log, response *peerpb.Response) {
		next := func() {
			if c.OnKeyCursor != nil {
				c.OnKeyCursor(response.Cursor)
			}
			c.copyKeys(response.Cursor)
		}
		if len(response.Cursor) == 0 {
			next = func() { c.finishKeys(source.GetStreamExpiry()) }
		}
		switch {
		case len(response.Data) == 0:
			next()
		case keyindex.ValidatePage(response.Data) != nil:
			c.done(false, false)
		default:
			c.sink.StoreKeys(response.Data, c.continueWith(next))
		}
	})
}

func (c *logCopy) finishKeys(streamExpiry int64) {
	if streamExpiry <= c.getMaxStreamExpiry() {
		c.copyRecords()
		return
	}
	if c.OnLaterExpiry != nil {
		c.OnLaterExpiry(streamExpiry)
	}
	c.done(false, false)
}
