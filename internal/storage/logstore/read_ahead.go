package logstore

import (
	"slices"
	"sort"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// maxInlineDecodeBytes is the largest read that is decoded on the event loop.
	maxInlineDecodeBytes = 32 << 10

	// A read of compacted appends with at least minStreamReadBytes opens a stream, unless maxStreamCount are open.
	minStreamReadBytes = 256 << 10
	maxStreamCount     = 8
	// prefetchBytes is the maxBytes of one prefetch.
	prefetchBytes = 1 << 20
	// A stream's window starts at prefetchBytes, and doubles with each further read up to maxStreamWindowBytes.
	maxStreamWindowBytes = 4 << 20
	// streamIdleTimeout is the least time without a read after which a stream is closed.
	streamIdleTimeout = time.Second
)

// appendsRead is one ReadAppends.
type appendsRead struct {
	logID, offset, endOffset uint64
	maxBytes                 int
	weight                   uint32
	done                     func([]record.Append, error)
}

// prefetch is one planned read of a stream.
type prefetch struct {
	endOffset uint64
	sizeBytes int
	appends   []record.Append // Nil until they are read and verified.
}

// readStream reads ahead of one sequential reader, so that the disk works while the previous page is
// sent. It keeps the prefetches of that page too, because the reader may have used only a prefix of it.
type readStream struct {
	log        *openLog
	weight     uint32
	prefetches []*prefetch // Consecutive, from startOffset or below to endOffset.
	// startOffset is the offset of the last read, and answeredOffset the end of its result.
	startOffset, answeredOffset, endOffset uint64

	windowBytes int
	isPlanning  bool // A prefetch from endOffset has started, and its end is not known yet.
	waiting     *appendsRead
	wasUsed     bool // Since the last idle check.
}

// ReadAppends is Read with a decoded result, which is read-only. It reads ahead in compacted data, and
// there returns the appends that have arrived, which can be fewer than maxBytes allows.
func (s *Store) ReadAppends(logID, offset, endOffset uint64, maxBytes int, weight uint32, done func([]record.Append, error)) {
	read := &appendsRead{logID, offset, endOffset, maxBytes, weight, done}
	stream := s.selectStream(read)
	if stream == nil {
		s.readWithoutStream(read)
		return
	}
	stream.prefetches = slices.DeleteFunc(stream.prefetches, func(p *prefetch) bool { return p.endOffset <= offset })
	stream.startOffset, stream.answeredOffset, stream.waiting, stream.weight, stream.wasUsed = offset, offset, read, weight, true
	stream.windowBytes = min(max(2*stream.windowBytes, prefetchBytes), maxStreamWindowBytes)
	s.advanceStream(stream)
}

func (s *Store) readWithoutStream(read *appendsRead) {
	s.Read(read.logID, read.offset, read.endOffset, read.maxBytes, read.weight, func(data []byte, err error) {
		s.decodeAppends(data, err, read.done)
	})
}

// decodeAppends converts the result of a Read.
func (s *Store) decodeAppends(data []byte, err error, done func([]record.Append, error)) {
	var appends []record.Append
	decode := func() { appends, err = record.SplitVerified(data) }
	switch {
	case err != nil:
	case len(data) > maxInlineDecodeBytes:
		s.loop.Go(decode, func() { done(appends, err) })
		return
	default:
		decode()
	}
	done(appends, err)
}

// selectStream returns the stream that read continues, a new one, or nil.
func (s *Store) selectStream(read *appendsRead) *readStream {
	log := s.logsByID.Get(read.logID)
	if log == nil || read.offset < log.startOffset || read.offset >= read.endOffset {
		return nil
	}
	for _, stream := range s.streams {
		if stream.log == log && stream.waiting == nil && stream.startOffset <= read.offset && read.offset <= stream.answeredOffset {
			return stream
		}
	}
	if read.maxBytes < minStreamReadBytes || len(s.streams) >= s.getStreamLimit() || !s.isOffsetCompacted(log, read.offset) {
		return nil
	}
	stream := &readStream{log: log, endOffset: read.offset}
	s.streams = append(s.streams, stream)
	s.scheduleIdleCheck(stream)
	return stream
}

// getStreamLimit gives the windows of the streams an eighth of Options.CacheBytes.
func (s *Store) getStreamLimit() int {
	return min(maxStreamCount, s.options.CacheBytes/8/maxStreamWindowBytes)
}

func (s *Store) isOffsetCompacted(log *openLog, offset uint64) bool {
	if s.isInOpenMemtable(log, offset) {
		return false
	}
	for _, candidate := range s.tables.current {
		if found, _, exists := candidate.findSection(log.incarnation); exists && offset < found.end.Offset {
			return !candidate.isInWAL()
		}
	}
	return false
}

func (s *Store) scheduleIdleCheck(stream *readStream) {
	s.loop.After(streamIdleTimeout, func() {
		if !stream.wasUsed && stream.waiting == nil {
			s.closeStream(stream)
			return
		}
		stream.wasUsed = false
		s.scheduleIdleCheck(stream)
	})
}

// closeStream frees the prefetches. A waiting read is repeated without the stream, so that it gets its own error, if any.
func (s *Store) closeStream(stream *readStream) {
	s.streams = slices.DeleteFunc(s.streams, func(other *readStream) bool { return other == stream })
	read := stream.waiting
	if stream.prefetches, stream.waiting = nil, nil; read != nil {
		s.readWithoutStream(read)
	}
}

// advanceStream answers the waiting read if it can, and starts the next prefetch if the window has room.
func (s *Store) advanceStream(stream *readStream) {
	if !slices.Contains(s.streams, stream) {
		return
	}
	canExtend := !stream.log.isDropped && s.isOffsetCompacted(stream.log, stream.endOffset)
	if read := stream.waiting; read != nil {
		if appends := stream.selectAppends(read, canExtend || stream.isPlanning); len(appends) > 0 {
			stream.waiting, stream.answeredOffset = nil, appends[len(appends)-1].GetEndOffset()
			s.loop.Post(func() { read.done(appends, nil) })
		}
	}
	aheadBytes, lastBytes := stream.measureAhead()
	switch {
	case stream.waiting == nil && aheadBytes-lastBytes > maxStreamWindowBytes: // The reader has gone back, and now reads less.
		s.closeStream(stream)
	case stream.isPlanning:
	case !canExtend && stream.answeredOffset >= stream.endOffset:
		s.closeStream(stream)
	case canExtend && aheadBytes+prefetchBytes/2 < stream.windowBytes:
		s.startPrefetch(stream)
	}
}

// measureAhead returns the size of the prefetches after the one at answeredOffset, and that of the last of them.
func (r *readStream) measureAhead() (aheadBytes, lastBytes int) {
	isFirst := true
	for _, p := range r.prefetches {
		if p.endOffset > r.answeredOffset {
			if !isFirst {
				aheadBytes, lastBytes = aheadBytes+p.sizeBytes, p.sizeBytes
			}
			isFirst = false
		}
	}
	return aheadBytes, lastBytes
}

// selectAppends returns the result of read, or nil if it should wait for a prefetch. It waits rather
// than return under half of prefetchBytes. willExtend says that another prefetch will be planned.
func (r *readStream) selectAppends(read *appendsRead, willExtend bool) []record.Append {
	var selected []record.Append
	sizeBytes, isComplete := uint64(0), !willExtend
	for _, p := range r.prefetches {
		if p.appends == nil {
			isComplete = false
			break
		}
		rest := p.appends[sort.Search(len(p.appends), func(index int) bool { return p.appends[index].GetEndOffset() > read.offset }):]
		if len(selected) == 0 {
			selected, rest = rest[:1:1], rest[1:]
		}
		getSizeThrough := func(a *record.Append) uint64 { return a.FirstByte + uint64(a.GetStoredSize()) - selected[0].FirstByte }
		count := sort.Search(len(rest), func(index int) bool {
			return rest[index].FirstOffset >= read.endOffset || getSizeThrough(&rest[index]) > uint64(max(read.maxBytes, 0))
		})
		if selected = append(selected, rest[:count]...); count < len(rest) {
			return selected
		}
		sizeBytes = getSizeThrough(&selected[len(selected)-1])
	}
	if !isComplete && sizeBytes < prefetchBytes/2 {
		return nil
	}
	return selected
}

func (s *Store) startPrefetch(stream *readStream) {
	started := &prefetch{}
	stream.isPlanning = true
	request := &readRequest{
		log: stream.log, offset: stream.endOffset, endOffset: stream.log.end.Offset, maxBytes: prefetchBytes, weight: stream.weight,
	}
	request.done = func(data []byte, err error) {
		s.decodeAppends(data, err, func(appends []record.Append, err error) {
			if err != nil || len(appends) == 0 || len(data) != started.sizeBytes { // A read that meets damage ends early.
				s.closeStream(stream)
				return
			}
			started.appends = appends
			s.advanceStream(stream)
		})
	}
	request.onPlanned = func() {
		started.endOffset, started.sizeBytes = request.plan.end.Offset, request.plan.getSizeBytes()
		stream.prefetches, stream.endOffset, stream.isPlanning = append(stream.prefetches, started), started.endOffset, false
		s.advanceStream(stream)
	}
	s.reads.startRead(request)
}
