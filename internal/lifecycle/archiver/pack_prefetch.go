package archiver

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// The logs of a pack have few appends each, and are adjacent in the data files. They are read together, so that the
// disk operations follow the bytes and not the logs.

// sortByFileOrder returns the trackers of logIDs, in the order in which a pack reads them fastest.
func (g *Group) sortByFileOrder(logIDs []uint64) (trackers []*tracker) {
	g.service.config.Store.Logs.SortByFileOrder(logIDs)
	for _, logID := range logIDs {
		trackers = append(trackers, g.trackers[logID])
	}
	return trackers
}

// prefetchParts reads the first appends of the next parts, and then calls startNextPart. After a failure each part
// reads its own.
func (u *upload) prefetchParts() {
	parts, maxBytes := u.parts[u.prefetchedCount:], min(u.getFreeBytes(), archive.BlockBytes/2)
	var ranges []logstore.Range
	for sizeBytes := 0; len(ranges) < min(len(parts), logstore.MaxRangeCount); {
		p := parts[len(ranges)]
		if sizeBytes += estimateBytesAfter(p.from.End, &p.log); sizeBytes > maxBytes && len(ranges) > 0 {
			break
		}
		p.prefetchedOffset = groupstate.SelectLater(p.from.End, p.log.Start).Offset
		ranges = append(ranges, logstore.Range{LogID: p.tracker.logID, Offset: p.prefetchedOffset, EndOffset: p.log.EndOffset})
	}
	if u.prefetchedCount += len(ranges); len(ranges) == 1 {
		u.startNextPart()
		return
	}
	u.config.Store.Logs.ReadInterleavedForUpload(ranges, maxBytes, func(data []byte, sizes []int, _ error) {
		for index, sizeBytes := range sizes {
			parts[index].prefetched, data = data[:sizeBytes], data[sizeBytes:]
		}
		u.startNextPart()
	})
}

// takePrefetched returns the prefetched appends if they are the part's next ones.
func (p *part) takePrefetched() (data []byte) {
	if data, p.prefetched = p.prefetched, nil; p.prefetchedOffset != p.progress.End.Offset || len(data) > p.upload.getFreeBytes() {
		return nil
	}
	return data
}
