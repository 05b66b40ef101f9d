package node

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// An interleaved fetch is a FETCH_RECORDS without a log ID. Its data is the log ID, offset and end offset of
// each range, and the response's cursor is the size of each range's part of the data, all as unsigned
// varints. A source that does not know the form answers with nothing, as for any missing log.
const fetchInterleavedBytes = 4 << 20

// copyInterleaved copies the records of logIDs together, in the order in which the source stored them. One
// disk read there then covers a Raft entry, and not one append. It is an optimization only: after any
// failure, and at its end, copyLogs copies what is left. See journal/long-running.md.
func (s *incomingSnapshot) copyInterleaved(logIDs []uint64) {
	g, n := s.group, s.group.node
	logIDs = slices.DeleteFunc(logIDs, func(logID uint64) bool {
		target := s.state.Logs[logID]
		return max(n.store.Logs.GetEndOffset(logID), target.Start.Offset) >= target.EndOffset
	})
	if len(logIDs) < 2 {
		s.copyLogs()
		return
	}
	ranges := make([]logstore.Range, min(len(logIDs), logstore.MaxRangeCount))
	for index, logID := range logIDs[:len(ranges)] {
		ranges[index] = logstore.Range{LogID: logID, Offset: n.store.Logs.GetEndOffset(logID), EndOffset: s.state.Logs[logID].EndOffset}
	}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, GroupId: g.id, ReplicaId: s.sourceID, Data: encodeRanges(ranges)}
	n.peers.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		if !s.isActive() {
			return
		}
		switch logs, isValid := splitInterleaved(ranges, response); {
		case response.Failure != nil || !isValid:
			s.copyLogs()
		case len(logs) == 0: // The source has trimmed or dropped the rest of these logs.
			s.copyInterleaved(logIDs[len(ranges):])
		default:
			s.writeAppends(response.Data, logs, func(ok bool) {
				if ok {
					s.copyInterleaved(logIDs)
				}
			})
		}
	})
}

func encodeRanges(ranges []logstore.Range) (data []byte) {
	for _, r := range ranges {
		data = codec.AppendUvarints(data, r.LogID, r.Offset, r.EndOffset)
	}
	return data
}

// decodeRanges returns nil unless data is 1 to logstore.MaxRangeCount ranges.
func decodeRanges(data []byte) (ranges []logstore.Range) {
	for reader := codec.NewReader(data); reader.Len() > 0; {
		ranges = append(ranges, logstore.Range{LogID: reader.ReadUvarint(), Offset: reader.ReadUvarint(), EndOffset: reader.ReadUvarint()})
		if reader.Err() != nil || len(ranges) > logstore.MaxRangeCount {
			return nil
		}
	}
	return ranges
}

// splitInterleaved returns the appends of those of ranges for which response has any.
func splitInterleaved(ranges []logstore.Range, response *peerpb.Response) (logs []copiedAppends, isValid bool) {
	sizes, rest := codec.NewReader(response.Cursor), response.Data
	for _, r := range ranges {
		sizeBytes := sizes.ReadUvarint()
		if sizes.Err() != nil || sizeBytes > uint64(len(rest)) {
			return nil, false
		}
		appends, err := record.SplitVerified(rest[:sizeBytes])
		if err != nil || len(appends) > 0 && appends[0].FirstOffset < r.Offset {
			return nil, false
		}
		if rest = rest[sizeBytes:]; len(appends) > 0 {
			logs = append(logs, copiedAppends{r.LogID, appends})
		}
	}
	return logs, len(rest) == 0
}

// serveInterleavedFetch answers copyInterleaved. A range starts later than requested if its log is trimmed there.
func (n *Node) serveInterleavedFetch(request *peerpb.Request, respond peers.Responder) {
	g := n.findStartedReplica(request)
	if g == nil {
		respond(nil, n.refuseAsMissingReplica(request))
		return
	}
	ranges := decodeRanges(request.Data)
	if ranges == nil {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "the request has no log ID, and its data is not 1 to %d ranges", logstore.MaxRangeCount))
		return
	}
	for index, r := range ranges {
		if log := g.state.Logs[r.LogID]; log != nil {
			ranges[index].Offset = max(r.Offset, log.Start.Offset)
		} else {
			ranges[index].EndOffset = 0
		}
	}
	n.store.Logs.ReadInterleaved(ranges, fetchInterleavedBytes, fetchWeight, func(data []byte, sizes []int, err error) {
		if n.CheckStorageError(err) != nil {
			respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d could not read the logs of group %d: %v", n.id, g.id, err))
			return
		}
		response := &peerpb.Response{Data: data}
		for _, sizeBytes := range sizes {
			response.Cursor = codec.AppendUvarints(response.Cursor, uint64(sizeBytes))
		}
		respond(response, nil)
	})
}
