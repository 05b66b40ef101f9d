package logcopy

import (
	"errors"
	"fmt"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// ServeFetch answers a request of the node callerID whose method starts with FETCH.
func (s *Service) ServeFetch(callerID uint32, request *peerpb.Request, respond Responder) {
	switch g, failure := s.findSource(request); {
	case failure != nil:
		respond(nil, failure)
	case request.Method == peerpb.Request_FETCH_CHUNKS:
		g.serveChunks(callerID, request, respond)
	case request.Method == peerpb.Request_FETCH_SNAPSHOT_STATE:
		g.serveSnapshotState(callerID, request.Offset, respond)
	case request.Method == peerpb.Request_FETCH_KEY_BATCH:
		g.serveKeyBatch(request, respond)
	case request.Method == peerpb.Request_FETCH_LOG_ORDER:
		g.serveLogOrder(respond)
	case request.LogId == 0:
		g.serveInterleaved(request, respond)
	default:
		g.serveLog(callerID, request, respond)
	}
}

// findSource returns the group whose replica request names. A later boot may have an old disk, on which missing keys
// would look expired, and a missing log dropped.
func (s *Service) findSource(request *peerpb.Request) (*Group, *fairlogv1.Failure) {
	if request.BootId != 0 && request.BootId != s.config.BootID {
		return nil, s.config.refuseAsUnavailable("has restarted since it offered the copy")
	}
	if index, found := s.findGroup(request.GroupId); found {
		if g := s.groups[index]; g.member.IsStartedAs(request.ReplicaId) || request.IsRecovery && g.member.IsRecoveredAs(request.ReplicaId) {
			return g, nil
		}
	}
	return nil, s.config.refuseAsUnavailable("no longer has replica %d", request.ReplicaId)
}

func (c *Config) refuseAsUnavailable(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d %s", c.NodeID, fmt.Sprintf(format, arguments...))
}

// serveLog answers a logCopy. The response describes the log as it is when the read has ended.
func (g *Group) serveLog(callerID uint32, request *peerpb.Request, respond Responder) {
	firstKey := g.outgoing.keyPositions.findFirstMissing(request.AppliedIndex)
	g.readLog(request, g.findLog(request), firstKey, func(response *peerpb.Response, err error) {
		_, failure := g.service.findSource(request)
		switch log, readFailure := g.findLog(request), g.convertReadError(request.LogId, err); {
		case failure != nil:
			respond(nil, failure)
		case log == nil:
			if request.RenewsSnapshot {
				g.replaceOfferedSnapshot(callerID)
			}
			respond(nil, nil)
		case readFailure != nil:
			respond(nil, readFailure)
		default:
			isLastPageOfSnapshot := request.Method == peerpb.Request_FETCH_KEYS && len(response.Cursor) == 0 && request.TenantId == 0 && !request.IsRecovery
			hasMaxStreamExpiry := g.Metadata.HasFormatVersion(metadata.FormatVersion5) // A caller of 2c5a5ba7 omits the field.
			if isLastPageOfSnapshot && hasMaxStreamExpiry && log.GetStreamExpiry() > request.MaxStreamExpiry {
				g.replaceOfferedSnapshot(callerID)
			}
			response.Log = log.EncodeWithoutAges(g.Metadata.GetFormatVersion())
			respond(response, nil)
		}
	})
}

func (g *Group) findLog(request *peerpb.Request) *groupstate.Log {
	if request.IsRecovery {
		return g.member.FindStoredLog(request.LogId)
	}
	return g.member.GetState().Logs[request.LogId]
}

// convertReadError returns nil for a trimmed offset too, which the log in the response explains.
func (c *Config) convertReadError(logID uint64, err error) *fairlogv1.Failure {
	switch err = c.Host.CheckStorageError(err); {
	case errors.Is(err, logstore.ErrBusy):
		return fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "the read queue is full").WithRetryAfter(busyRetryDelay)
	case err != nil && !errors.Is(err, logstore.ErrTrimmed):
		return c.refuseAsUnavailable("could not read log %d: %v", logID, err)
	}
	return nil
}

// readLog reads the keys or records that request names. log is their log's state, or nil.
func (c *Config) readLog(request *peerpb.Request, log *groupstate.Log, firstKey keyindex.PutPosition, finish func(*peerpb.Response, error)) {
	switch {
	case request.Method == peerpb.Request_FETCH_KEYS:
		done := func(page, nextCursor []byte, err error) {
			finish(&peerpb.Response{Data: page, Cursor: nextCursor}, err)
		}
		if log != nil && log.Phase == groupstate.Importing { // The caller gets the later keys from the entries after its snapshot.
			c.Store.Keys.ExportPresent(request.LogId, request.SinceTime, firstKey, request.Data, fetchKeyBytes, done)
		} else {
			c.Store.Keys.Export(request.LogId, request.SinceTime, request.Data, fetchKeyBytes, done)
		}
	case request.Offset >= min(request.EndOffset, c.Store.Logs.GetEndOffset(request.LogId)):
		finish(&peerpb.Response{}, nil)
	case string(request.Data) == unverifiedRequest:
		c.Store.Logs.ReadUnverified(request.LogId, request.Offset, func(data []byte, err error) { finish(&peerpb.Response{Data: data}, err) })
	default:
		c.Store.Logs.ReadForCopy(request.LogId, request.Offset, request.EndOffset, fetchRecordBytes, func(data []byte, err error) {
			finish(&peerpb.Response{Data: data}, err)
		})
	}
}

// serveInterleaved answers an interleavedCopy. A range starts later than requested if its log is trimmed there.
func (g *Group) serveInterleaved(request *peerpb.Request, respond Responder) {
	ranges := decodeRanges(request.Data)
	if ranges == nil {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT,
			"the request has no log ID, and its data is not 1 to %d ranges", logstore.MaxRangeCount))
		return
	}
	for index, r := range ranges {
		if log := g.member.GetState().Logs[r.LogID]; log != nil {
			ranges[index].Offset = max(r.Offset, log.GetLocalStart().Offset)
		} else {
			ranges[index].EndOffset = 0
		}
	}
	g.Store.Logs.ReadInterleaved(ranges, fetchRecordBytes, func(data []byte, sizes []int, err error) {
		if g.Host.CheckStorageError(err) != nil {
			respond(nil, g.refuseAsUnavailable("could not read the logs of group %d: %v", g.id, err))
			return
		}
		response := &peerpb.Response{Data: data}
		for _, sizeBytes := range sizes {
			response.Cursor = codec.AppendUvarints(response.Cursor, uint64(sizeBytes))
		}
		respond(response, nil)
	})
}

// serveSnapshotState answers FetchSnapshotState.
func (g *Group) serveSnapshotState(callerID uint32, index uint64, respond Responder) {
	for _, follower := range g.member.GetReplica().GetFollowers() {
		if snapshot := follower.GetOfferedSnapshot(); metadata.GetNodeID(follower.ID) == callerID && snapshot != nil && snapshot.Index == index {
			respond(&peerpb.Response{Data: snapshot.State}, nil)
			return
		}
	}
	respond(nil, g.refuseAsUnavailable("no longer offers the snapshot of group %d at index %d", g.id, index))
}

// serveChunks answers copyChunks. If the WAL no longer has the chunks, the caller gets a newer snapshot.
func (g *Group) serveChunks(callerID uint32, request *peerpb.Request, respond Responder) {
	var chunks []groupstate.Chunk
	var locations []wal.Location
	for reader := codec.NewReader(request.Data); reader.Len() > 0; {
		chunk := groupstate.DecodeChunk(&reader)
		isInRecord := uint64(chunk.Offset)+uint64(chunk.Length) <= uint64(chunk.Record.Length)
		isInWAL := int(chunk.Record.Length) <= g.Store.WAL.GetMaxRecordBytes() && chunk.Record.End() <= g.Store.WAL.GetDurablePosition()
		if reader.Err() != nil || len(chunks) == fetchChunkCount || !isInRecord || !isInWAL {
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT,
				"chunk %d of the request is malformed or outside the WAL", len(chunks)))
			return
		}
		chunks, locations = append(chunks, chunk), append(locations, chunk.Record)
	}
	g.member.ReadRecords(locations, func(records [][]byte) {
		if records == nil {
			g.replaceOfferedSnapshot(callerID)
			respond(nil, g.refuseAsUnavailable("no longer has the staged chunks"))
			return
		}
		response := &peerpb.Response{}
		for index, chunk := range chunks {
			response.Data = append(response.Data, records[index][chunk.Offset:][:chunk.Length]...)
		}
		respond(response, nil)
	})
}
