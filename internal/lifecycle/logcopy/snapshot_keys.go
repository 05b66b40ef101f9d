package logcopy

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// The data of a FETCH_KEY_BATCH is the log ID and the time of each range, as unsigned varints. That of its response is
// a sized page of keys and one of streams for each of the first ranges. An empty page of keys leaves its log to FETCH_KEYS.
// The response's cursor has the stream expiry of each of those logs, as unsigned varints.

// maxKeyRangeCount is the most ranges of one FETCH_KEY_BATCH.
const maxKeyRangeCount = 1024

// copyKeyBatches copies the keys of many logs with each request, so that their cost follows the keys and not the
// logs. After a failed fetch, and at its end, copyLogs copies what is left.
func (s *incomingSnapshot) copyKeyBatches() {
	var ranges []keyindex.KeyRange
	for _, logID := range s.state.ListLogIDs() {
		s.group.listCopiedLog(logID)
		if part := s.describeMissingPart(logID); part.SinceTime < part.Target.LastTime && part.Target.Phase != groupstate.Importing {
			ranges = append(ranges, keyindex.KeyRange{LogID: logID, SinceTime: part.SinceTime})
		}
	}
	s.fetchKeyBatch(ranges)
}

func (s *incomingSnapshot) fetchKeyBatch(ranges []keyindex.KeyRange) {
	g := s.group
	if len(ranges) == 0 || !s.canContinue() {
		s.copyLogs()
		return
	}
	requested := ranges[:min(len(ranges), maxKeyRangeCount)]
	request := &peerpb.Request{Method: peerpb.Request_FETCH_KEY_BATCH, GroupId: g.id, ReplicaId: s.sourceID, BootId: s.bootID}
	for _, r := range requested {
		request.Data = codec.AppendUvarints(request.Data, r.LogID, uint64(r.SinceTime))
	}
	g.Caller.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		pages := splitKeyPages(response.Data)
		if response.Failure != nil || len(pages) == 0 || len(pages) > len(requested) || !s.canContinue() {
			s.copyLogs()
			return
		}
		streamExpiries := codec.NewReader(response.Cursor)
		for index, page := range pages {
			logID := requested[index].LogID
			part := s.describeMissingPart(logID)
			isComplete := int64(streamExpiries.ReadUvarint()) <= part.getMaxStreamExpiry() && len(page.Keys) > 0
			if isComplete && g.Store.Keys.Import(logID, page.Keys) == nil && (len(page.Streams) == 0 || g.Store.Keys.Import(logID, page.Streams) == nil) {
				g.recordCopiedKeys(part, 0)
			}
		}
		g.paceKeys(func() { s.fetchKeyBatch(ranges[len(pages):]) })
	})
}

// paceKeys calls resume after this node's next flush, or its next checkpoint if the key index needs one.
func (g *Group) paceKeys(resume func()) {
	if g.Store.Keys.NeedsFlush() {
		g.Store.RequestCheckpoint(resume)
	} else {
		g.Store.WAL.FlushAndNotify(resume)
	}
}

// splitKeyPages returns nil if data is malformed.
func splitKeyPages(data []byte) (pages []keyindex.RangePages) {
	for reader := codec.NewReader(data); reader.Len() > 0; {
		if pages = append(pages, keyindex.RangePages{Keys: reader.ReadBytes(), Streams: reader.ReadBytes()}); reader.Err() != nil {
			return nil
		}
	}
	return pages
}

// decodeKeyRanges returns nil unless data is 1 to maxKeyRangeCount ranges.
func decodeKeyRanges(data []byte) (ranges []keyindex.KeyRange) {
	for reader := codec.NewReader(data); reader.Len() > 0; {
		ranges = append(ranges, keyindex.KeyRange{LogID: reader.ReadUvarint(), SinceTime: int64(reader.ReadUvarint())})
		if reader.Err() != nil || len(ranges) > maxKeyRangeCount {
			return nil
		}
	}
	return ranges
}

// serveKeyBatch answers fetchKeyBatch. It omits the page of a log that has been dropped when the read ends.
func (g *Group) serveKeyBatch(request *peerpb.Request, respond Responder) {
	ranges := decodeKeyRanges(request.Data)
	if ranges == nil {
		respond(nil, fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "the request's data is not 1 to %d ranges of keys", maxKeyRangeCount))
		return
	}
	g.Store.Keys.ExportBatch(ranges, g.Store.Logs.AreCopiesUrgent(), func(pages []keyindex.RangePages, err error) {
		_, failure := g.service.findSource(request)
		if g.Host.CheckStorageError(err) != nil {
			failure = g.refuseAsUnavailable("could not read the keys of group %d: %v", g.id, err)
		}
		if failure != nil {
			respond(nil, failure)
			return
		}
		response := &peerpb.Response{}
		for index, page := range pages {
			log := g.member.GetState().Logs[ranges[index].LogID]
			if log == nil {
				log, page = &groupstate.Log{}, keyindex.RangePages{}
			}
			response.Cursor = codec.AppendUvarints(response.Cursor, uint64(log.GetStreamExpiry()))
			response.Data = codec.AppendBytes(codec.AppendBytes(response.Data, page.Keys), page.Streams)
		}
		respond(response, nil)
	})
}
