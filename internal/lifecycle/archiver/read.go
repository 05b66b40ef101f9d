package archiver

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const (
	// readTimeout bounds a read, and is the time after which an idle reader's blocks are freed.
	readTimeout = 5 * time.Second
	// stalledReadInterval separates the reads that try a bucket which has stopped answering.
	stalledReadInterval = time.Second
	// maxTenantReadCount bounds a tenant's unanswered reads.
	maxTenantReadCount = 256
	// A read of at least minReadAheadBytes loads the next readAheadBytes, if there is room.
	minReadAheadBytes = 256 << 10
	readAheadBytes    = 24 << 20
)

var (
	errNoBucket = errors.New("the cluster has an archive, but the node has no --archive-url")
	errTimeout  = fmt.Errorf("the archive did not answer within %v", readTimeout)
)

// cachedBlock is a block of appends that is in memory or on its way.
type cachedBlock struct {
	archive.Block
	appends []record.Append // Nil until it has arrived.
	waiters []func(error)
	isUsed  bool
}

// contains reports whether the block has the first append that limit may not select.
func (b *cachedBlock) contains(limit logstore.BoundaryLimit) bool {
	return limit.SelectsAllBelow(archive.DecodeBoundary(b.Start)) && !limit.SelectsAllBelow(archive.DecodeBoundary(b.End))
}

// ReadAppends passes done the appends of log's chain from the one that contains offset. It stops before maxBytes or
// at the end of a block, but returns at least one.
func (s *Service) ReadAppends(log *groupstate.Log, offset uint64, maxBytes int, done func([]record.Append, error)) {
	s.findBlock(log, logstore.BoundaryLimit{Offset: offset}, func(r *reader, block *cachedBlock, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		appends := block.appends[sort.Search(len(block.appends),
			func(index int) bool { return block.appends[index].GetEndOffset() > offset }):]
		if len(appends) == 0 || appends[0].FirstOffset > offset {
			done(nil, fmt.Errorf("%w: object %s lacks offset %d", archive.ErrCorrupt, block.ObjectName, offset))
			return
		}
		fittingCount := sort.Search(len(appends), func(index int) bool {
			return int(appends[index].FirstByte-appends[0].FirstByte)+appends[index].GetStoredSize() > maxBytes
		})
		if !block.isUsed {
			block.isUsed = true
			r.dropBlocks(func(other *cachedBlock) bool { return other.isUsed && other.End.Offset == block.Start.Offset })
		}
		if maxBytes >= minReadAheadBytes {
			r.readAhead(block.End.Offset)
		}
		done(appends[:max(fittingCount, 1)], nil)
	})
}

// FindBoundary is logstore.Store.FindBoundary for a limit that selects only a part of log's chain.
func (s *Service) FindBoundary(
	log *groupstate.Log, limit logstore.BoundaryLimit, done func(found logstore.Boundary, next archive.NextBoundaries, err error),
) {
	limit.Offset = max(limit.Offset, log.Start.Offset)
	s.findBlock(log, limit, func(_ *reader, block *cachedBlock, err error) {
		if err != nil {
			done(logstore.Boundary{}, archive.NextBoundaries{}, err)
			return
		}
		found := archive.DecodeBoundary(block.Start)
		if len(block.appends) == 0 || block.appends[0].FirstOffset > found.Offset { // A redaction has removed trimmed appends.
			found = log.Start
		}
		next := archive.NextBoundaries{BlockEnd: archive.DecodeBoundary(block.End)}
		for index := range block.appends {
			if next.AppendEnd = archive.AdvanceBoundary(found, &block.appends[index]); !limit.SelectsAppend(found, next.AppendEnd) {
				break
			}
			found = next.AppendEnd
		}
		done(found, next, nil)
	})
}

// findBlock passes done, in a later event, the loaded block with the first append that limit may not select.
func (s *Service) findBlock(log *groupstate.Log, limit logstore.BoundaryLimit, done func(*reader, *cachedBlock, error)) {
	r, loop := s.getReader(log), s.config.Loop
	if s.getArchive() == nil || len(r.requests) >= maxTenantReadCount {
		err := logstore.ErrBusy
		if s.archive == nil {
			err = errNoBucket
		}
		loop.Post(func() { done(r, nil, err) })
		return
	}
	block := r.findCached(limit)
	if (block == nil || block.appends == nil) && !s.reads.admitRead(loop.Now()) {
		loop.Post(func() { done(r, nil, errTimeout) })
		return
	}
	request := &readRequest{deadline: loop.Now() + readTimeout, done: done}
	r.requests = append(r.requests, request)
	if block != nil {
		r.awaitBlock(request, block)
		return
	}
	r.locateBlocks(limit, request, func(found archive.Location, err error) {
		if err != nil {
			r.answerRequest(request, nil, err)
		} else {
			r.awaitBlock(request, r.loadBlock(found.Blocks[0]))
		}
	})
}

// readRequest is a call that waits for a block.
type readRequest struct {
	deadline time.Duration
	done     func(*reader, *cachedBlock, error) // Nil once it has been called.
}

func (r *reader) answerRequest(request *readRequest, block *cachedBlock, err error) {
	if done := request.done; done != nil {
		request.done, r.requests = nil, slices.DeleteFunc(r.requests, func(other *readRequest) bool { return other == request })
		r.service.config.Loop.Post(func() {
			done(r, block, err)
			if block != nil && block.GetStoredBytes() > archive.BlockBytes && r.service.getFreeBlockBytes() < 0 {
				r.dropBlocks(func(other *cachedBlock) bool { return other == block }) // Otherwise each shard would keep one.
			}
		})
	}
}

func (r *reader) awaitBlock(request *readRequest, block *cachedBlock) {
	if block.appends != nil {
		r.answerRequest(request, block, nil)
	} else {
		block.waiters = append(block.waiters, func(err error) { r.answerRequest(request, block, err) })
	}
}

func (r *reader) findCached(limit logstore.BoundaryLimit) *cachedBlock {
	if index := slices.IndexFunc(r.blocks, func(block *cachedBlock) bool { return block.contains(limit) }); index >= 0 {
		return r.blocks[index]
	}
	return nil
}

// locateBlocks calls Chain.FindBlocks in a job, unless request, which may be nil, is answered first.
func (r *reader) locateBlocks(limit logstore.BoundaryLimit, request *readRequest, done func(archive.Location, error)) {
	chain := r.service.newLogChain(r.log)
	var found archive.Location
	r.jobs = append(r.jobs, readJob{
		request: request,
		work:    func() (err error) { found, err = chain.FindBlocks(limit); return err },
		done:    func(err error) { done(found, r.service.checkReadError(r.log, err)) },
	})
	r.service.startReadJobs()
}

// loadBlock returns the cached form of located. If there is none, its download precedes the reader's other jobs.
func (r *reader) loadBlock(located archive.Block) *cachedBlock {
	s := r.service
	if block := r.findOffset(located.Start.GetOffset()); block != nil {
		return block
	}
	block := &cachedBlock{Block: located}
	r.addBlock(block)
	var appends []record.Append
	tenantID := r.log.TenantID
	r.downloads = append(r.downloads, readJob{
		sizeBytes: located.GetStoredBytes(),
		work: func() (err error) {
			if s.config.AwaitDownload != nil {
				s.config.AwaitDownload(tenantID, located.GetStoredBytes())
			}
			_, appends, err = s.archive.ReadAppends(located)
			return err
		},
		done: func(err error) {
			s.dropExcessBlocks() // The others may have been on their way when this one was added.
			if block.appends, s.downloadedBytes = appends, s.downloadedBytes+uint64(located.SizeBytes); err != nil {
				r.dropBlocks(func(other *cachedBlock) bool { return other == block })
			}
			for _, notify := range block.waiters {
				notify(err)
			}
			block.waiters = nil
		},
	})
	s.startReadJobs()
	return block
}

// readAhead loads the blocks from offset on that only the chain has.
func (r *reader) readAhead(offset uint64) {
	remainingBytes := readAheadBytes
	for block := r.findOffset(offset); block != nil; block = r.findOffset(offset) {
		offset, remainingBytes = block.End.Offset, remainingBytes-block.GetStoredBytes()
	}
	r.loadSegment(offset, remainingBytes, func(found archive.Location, segmentBytes int) {
		for _, nextOffset := range found.NextOffsets { // Those segments are taken to be of the same size.
			remainingBytes -= segmentBytes
			r.loadSegment(nextOffset, remainingBytes, func(archive.Location, int) {})
		}
	})
}

func (r *reader) findOffset(offset uint64) *cachedBlock {
	return r.findCached(logstore.BoundaryLimit{Offset: offset})
}

// loadSegment loads up to maxBytes of a segment, from offset, unless that is under way or there is no room.
func (r *reader) loadSegment(offset uint64, maxBytes int, onLocated func(found archive.Location, sizeBytes int)) {
	isArchived := offset >= r.log.Start.Offset && offset < r.log.GetLocalStart().Offset
	isUnderWay := r.findOffset(offset) != nil || slices.Contains(r.searchedOffsets, offset)
	if maxBytes <= 0 || !isArchived || isUnderWay || !r.hasRoomForBlock() {
		return
	}
	r.searchedOffsets = append(r.searchedOffsets, offset)
	r.locateBlocks(logstore.BoundaryLimit{Offset: offset}, nil, func(found archive.Location, _ error) {
		r.searchedOffsets = slices.DeleteFunc(r.searchedOffsets, func(other uint64) bool { return other == offset })
		sizeBytes := 0
		for _, located := range found.Blocks {
			if sizeBytes < maxBytes && r.hasRoomForBlock() {
				r.loadBlock(located)
			}
			sizeBytes += located.GetStoredBytes()
		}
		onLocated(found, sizeBytes)
	})
}
