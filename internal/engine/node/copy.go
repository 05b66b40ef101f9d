package node

import (
	"errors"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	fetchRecordBytes = 512 << 10
	fetchKeyBytes    = 64 << 10
	fetchTimeout     = 10 * time.Second
	// fetchWeight is a copy's weight among the tenants' cold reads at its source.
	fetchWeight = 8
)

// copySink stores what a logCopy fetches. Each method calls done when it can take more, with false
// to end the copy.
type copySink interface {
	// SkipTo records that the source has trimmed the appends below start.
	SkipTo(start logstore.Boundary, done func(ok bool))
	// StoreAppends stores consecutive appends, whose stored form is data.
	StoreAppends(data []byte, appends []record.Append, done func(ok bool))
	StoreKeys(page []byte, done func(ok bool))
}

// logCopy fetches the records and keys of one log that its sink lacks, for a snapshot or a move.
// Committed records and keys never change, so the source keeps no state and goes on taking writes.
type logCopy struct {
	node      *Node
	groupID   uint32
	replicaID uint64 // The source.
	logID     uint64
	target    *groupstate.Log // The copy ends when the sink has all that this names.
	offset    uint64          // The sink's end offset.
	sinceTime int64           // The sink has the keys up to this commit time.
	sink      copySink
	// done reports the end. isDropped means that the source no longer has the log.
	done func(ok, isDropped bool)

	// The next records are fetched while the sink stores the last ones. The response is handled only
	// after that, and never if the sink has ended the copy.
	isStoring        bool
	deferredResponse func()
}

func (c *logCopy) fetch(request *peerpb.Request, handle func(source *groupstate.Log, response *peerpb.Response)) {
	request.GroupId, request.ReplicaId, request.LogId = c.groupID, c.replicaID, c.logID
	handleResponse := func(response *peerpb.Response) {
		reader := codec.NewReader(response.Log)
		switch source := groupstate.DecodeLog(&reader); {
		case response.Failure.GetReason() == fairlogv1.Reason_THROTTLED:
			c.node.loop.After(response.Failure.RetryAfter.AsDuration(), func() { c.fetch(request, handle) })
		case response.Failure != nil || reader.Err() != nil:
			c.done(false, response.Failure == nil && len(response.Log) == 0)
		default:
			handle(source, response)
		}
	}
	c.node.peers.Call(metadata.GetNodeID(c.replicaID), request, fetchTimeout, func(response *peerpb.Response) {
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
	c.offset = start.Offset
	c.sink.SkipTo(start, c.continueWith(c.copyRecords))
}

// copyRecords starts or continues the copy.
func (c *logCopy) copyRecords() {
	if c.offset < c.target.Start.Offset {
		c.skipTo(c.target.Start)
		return
	}
	if c.offset >= c.target.EndOffset {
		c.copyKeys(nil)
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, Offset: c.offset, EndOffset: c.target.EndOffset}
	c.fetch(request, func(source *groupstate.Log, response *peerpb.Response) {
		if c.offset < source.Start.Offset {
			c.skipTo(source.Start)
			return
		}
		appends, err := record.SplitVerified(response.Data)
		if err != nil || len(appends) == 0 || appends[0].FirstOffset != c.offset {
			c.done(false, false)
			return
		}
		c.offset = appends[len(appends)-1].GetEndOffset()
		if c.offset >= c.target.EndOffset {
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
	if c.sinceTime >= c.target.LastTime {
		c.done(true, false)
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_KEYS, SinceTime: c.sinceTime, Data: cursor}
	c.fetch(request, func(_ *groupstate.Log, response *peerpb.Response) {
		next := func() { c.copyKeys(response.Cursor) }
		if len(response.Cursor) == 0 {
			next = func() { c.done(true, false) }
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

// findStartedReplica returns the group whose replica request names, or nil.
func (n *Node) findStartedReplica(request *peerpb.Request) *group {
	if g := n.groupsByID[request.GroupId]; g != nil && g.replica.GetID() == request.ReplicaId && g.replica.IsStarted() {
		return g
	}
	return nil
}

func (n *Node) refuseAsMissingReplica(request *peerpb.Request) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d no longer has replica %d", n.id, request.ReplicaId)
}

// serveFetch answers a logCopy. The response describes the log as it is when the read has ended.
func (n *Node) serveFetch(request *peerpb.Request, respond peers.Responder) {
	finish := func(response *peerpb.Response, err error) {
		g := n.findStartedReplica(request)
		switch err = n.CheckStorageError(err); {
		case g == nil:
			respond(nil, n.refuseAsMissingReplica(request))
		case g.state.Logs[request.LogId] == nil:
			respond(nil, nil)
		case errors.Is(err, logstore.ErrBusy):
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "the read queue is full").WithRetryAfter(tickPeriod))
		case err != nil && !errors.Is(err, logstore.ErrTrimmed):
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d could not read log %d: %v", n.id, request.LogId, err))
		default:
			response.Log = g.state.Logs[request.LogId].Encode(nil)
			respond(response, nil)
		}
	}
	switch {
	case request.LogId == 0:
		n.serveInterleavedFetch(request, respond)
	case request.Method == peerpb.Request_FETCH_KEYS:
		var cursor []byte
		if len(request.Data) > 0 {
			cursor = request.Data
		}
		n.store.Keys.Export(request.LogId, request.SinceTime, cursor, fetchKeyBytes, func(page, nextCursor []byte, err error) {
			finish(&peerpb.Response{Data: page, Cursor: nextCursor}, err)
		})
	case request.Offset >= min(request.EndOffset, n.store.Logs.GetEndOffset(request.LogId)):
		finish(&peerpb.Response{}, nil)
	default:
		n.store.Logs.Read(request.LogId, request.Offset, request.EndOffset, fetchRecordBytes, fetchWeight, func(data []byte, err error) {
			finish(&peerpb.Response{Data: data}, err)
		})
	}
}
