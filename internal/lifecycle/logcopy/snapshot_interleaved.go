package logcopy

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// An interleaved fetch is a FETCH_RECORDS without a log ID. Its data is the log ID, offset and end offset of
// each range, and the response's cursor is the size of each range's part of the data, all as unsigned
// varints.

// interleavedCopy copies the records of a snapshot's logs together, in the order in which the source stored
// them, so that its reads are sequential in any layout. It fetches a page while it writes the previous one.
// After a failed fetch, and at its end, copyLogs copies what is left.
type interleavedCopy struct {
	pageWriter
	ranges     []logstore.Range // What has not been fetched.
	isFetching bool
	isWriting  bool
	fetched    *page // Waits for the writer.
	hasFailed  bool  // In a write.
}

type page struct {
	data  []byte
	parts []logstore.IngestedPart
}

// version4RangeCount is the most ranges that a source of format version 4 accepts.
const version4RangeCount = 64

// getRangeLimit returns the most ranges of one request.
func (g *Group) getRangeLimit() int {
	if g.Metadata.HasFormatVersion(metadata.FormatVersion5) {
		return logstore.MaxRangeCount
	}
	return version4RangeCount
}

// copyInterleaved first asks for the order of the logs in the source's files, unless one request covers them all.
func (s *incomingSnapshot) copyInterleaved() {
	g, c := s.group, &interleavedCopy{pageWriter: pageWriter{snapshot: s}}
	for _, logID := range s.state.ListLogIDs() {
		target := s.state.Logs[logID]
		if offset := max(g.Store.Logs.GetEndOffset(logID), target.GetLocalStart().Offset); offset < target.EndOffset {
			c.ranges = append(c.ranges, logstore.Range{LogID: logID, Offset: offset, EndOffset: target.EndOffset})
		}
	}
	if len(c.ranges) <= g.getRangeLimit() {
		c.advance()
		return
	}
	request := &peerpb.Request{Method: peerpb.Request_FETCH_LOG_ORDER, GroupId: g.id, ReplicaId: s.sourceID, BootId: s.bootID}
	g.Caller.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		ranks := map[uint64]int{} // Any order is correct, so a failure leaves that of the IDs.
		for reader := codec.NewReader(response.Data); reader.Len() > 0 && reader.Err() == nil; {
			ranks[reader.ReadUvarint()] = len(ranks)
		}
		slices.SortStableFunc(c.ranges, func(a, b logstore.Range) int { return ranks[a.LogID] - ranks[b.LogID] })
		c.advance()
	})
}

// serveLogOrder answers copyInterleaved with the group's log IDs, as unsigned varints.
func (g *Group) serveLogOrder(respond Responder) {
	logIDs := slices.Clone(g.member.GetState().ListLogIDs())
	g.Store.Logs.SortByFileOrder(logIDs)
	respond(&peerpb.Response{Data: codec.AppendUvarints(nil, logIDs...)}, nil)
}

func (c *interleavedCopy) advance() {
	c.ranges = slices.DeleteFunc(c.ranges, func(r logstore.Range) bool { return r.Offset >= r.EndOffset })
	if c.hasFailed || !c.snapshot.canContinue() {
		c.ranges, c.fetched = nil, nil
	}
	if next := c.fetched; next != nil && !c.isWriting {
		c.fetched, c.isWriting = nil, true
		c.writePage(*next, func(ok bool) {
			c.isWriting, c.hasFailed = false, !ok
			c.advance()
		})
	}
	switch {
	case c.isFetching || c.fetched != nil:
	case len(c.ranges) > 0:
		c.fetchPage()
	case !c.isWriting:
		c.commitPages(func(ok bool) {
			if ok && !c.hasFailed {
				c.snapshot.copyLogs()
			} else {
				c.snapshot.abandon()
			}
		})
	}
}

func (c *interleavedCopy) fetchPage() {
	s, g := c.snapshot, c.snapshot.group
	count := min(len(c.ranges), g.getRangeLimit())
	ranges := slices.Clone(c.ranges[:count])
	c.ranges, c.isFetching = c.ranges[count:], true
	request := &peerpb.Request{
		Method: peerpb.Request_FETCH_RECORDS, GroupId: g.id, ReplicaId: s.sourceID, BootId: s.bootID, Data: encodeRanges(ranges),
	}
	g.Caller.Call(metadata.GetNodeID(s.sourceID), request, fetchTimeout, func(response *peerpb.Response) {
		var parts []logstore.IngestedPart
		var isValid bool
		g.Loop.Go(func() { parts, isValid = splitInterleaved(ranges, response) }, func() {
			switch c.isFetching = false; {
			case response.Failure != nil || !isValid:
				c.ranges = nil
			case len(parts) > 0: // Otherwise the source has trimmed or dropped the rest of these logs.
				c.ranges, c.fetched = append(ranges, c.ranges...), &page{response.Data, parts}
			}
			c.advance()
		})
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

// splitInterleaved returns the parts of those of ranges for which response has appends, and advances their offsets.
func splitInterleaved(ranges []logstore.Range, response *peerpb.Response) (parts []logstore.IngestedPart, isValid bool) {
	sizes, rest := codec.NewReader(response.Cursor), response.Data
	for index, r := range ranges {
		sizeBytes := sizes.ReadUvarint()
		if sizes.Err() != nil || sizeBytes > uint64(len(rest)) {
			return nil, false
		}
		appends, err := record.SplitVerified(rest[:sizeBytes])
		if err != nil || len(appends) > 0 && appends[0].FirstOffset < r.Offset {
			return nil, false
		}
		if rest = rest[sizeBytes:]; len(appends) > 0 {
			parts = append(parts, logstore.IngestedPart{LogID: r.LogID, SizeBytes: int(sizeBytes)})
			ranges[index].Offset = appends[len(appends)-1].GetEndOffset()
		}
	}
	return parts, len(rest) == 0
}
