package archiver

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

const (
	// maxReadJobCount bounds the requests that a node's reads have in flight.
	maxReadJobCount = 32
	// maxReaderBlockCount bounds the search of a reader's blocks.
	maxReaderBlockCount = 64
)

// readSet divides a node's read jobs and cached blocks among tenants. A tenant gets more of either only while it has
// less than remains free, so it never has more than half, and a tenant that has none does not wait for the others.
type readSet struct {
	readers      []*reader // In the order of their turns.
	runningCount int
	blockBytes   int // Of the cached blocks, and of those on their way.

	// jobEndedAt is a time.Duration of all shards, because a large download waits for those of the others.
	jobEndedAt *atomic.Int64
	// nextStalledReadAt is 0 unless a read has timed out while no job ended. The reads that would wait for the bucket
	// are then refused at once, because they hold the node's read slots. One is let through at this time.
	nextStalledReadAt time.Duration
}

// admitRead reports whether a read may wait for the bucket.
func (set *readSet) admitRead(now time.Duration) bool {
	if now < set.nextStalledReadAt {
		return false
	}
	if set.nextStalledReadAt != 0 {
		set.nextStalledReadAt = now + stalledReadInterval
	}
	return true
}

// reader has the archived reads of one log.
type reader struct {
	service  *Service
	log      *groupstate.Log
	usedAt   time.Duration
	requests []*readRequest // Unanswered, oldest first.

	downloads, jobs []readJob // Waiting.
	runningCount    int
	searchedOffsets []uint64 // By read-ahead jobs.
	// The state of the first download's reservation from Service.largeDownloadBudget.
	awaitsGrant, hasGrant bool

	blocks     []*cachedBlock // Oldest first.
	blockBytes int
}

type readJob struct {
	request   *readRequest // If set, the job is dropped once that is answered.
	sizeBytes int          // Of a download.
	work      func() error
	done      func(error)
}

// isLarge reports whether the job downloads a block of one large append. Every shard would admit one of any size.
func (job readJob) isLarge() bool { return job.sizeBytes > archive.BlockBytes }

func (s *Service) getReader(log *groupstate.Log) *reader {
	index := slices.IndexFunc(s.reads.readers, func(r *reader) bool { return r.log == log })
	if index < 0 {
		index, s.reads.readers = 0, slices.Insert(s.reads.readers, 0, &reader{service: s, log: log})
	}
	r := s.reads.readers[index]
	r.usedAt = s.config.Loop.Now()
	return r
}

func (s *Service) getFreeBlockBytes() int {
	return s.config.MemoryBytes/8*3/s.readDivisor - s.reads.blockBytes
}

func (r *reader) hasRoomForBlock() bool {
	return r.blockBytes < r.service.getFreeBlockBytes() && len(r.blocks)+len(r.searchedOffsets) < maxReaderBlockCount
}

func isLoaded(block *cachedBlock) bool { return block.appends != nil }

func (r *reader) addBlock(block *cachedBlock) {
	s := r.service
	r.blocks, r.blockBytes = append(r.blocks, block), r.blockBytes+block.GetStoredBytes()
	s.reads.blockBytes += block.GetStoredBytes()
	if len(r.blocks) > maxReaderBlockCount {
		r.dropOldestBlock()
	}
	s.dropExcessBlocks()
}

// dropExcessBlocks makes room for the blocks on their way, by dropping the oldest ones of the readers that have the most.
func (s *Service) dropExcessBlocks() {
	for s.getFreeBlockBytes() < 0 {
		largest := slices.MaxFunc(s.reads.readers,
			func(a, b *reader) int { return cmp.Compare(a.getDroppableBytes(), b.getDroppableBytes()) })
		if largest.getDroppableBytes() == 0 {
			return
		}
		largest.dropOldestBlock()
	}
}

func (r *reader) dropOldestBlock() {
	if index := slices.IndexFunc(r.blocks, isLoaded); index >= 0 {
		oldest := r.blocks[index]
		r.dropBlocks(func(other *cachedBlock) bool { return other == oldest })
	}
}

// getDroppableBytes returns the size of the reader's blocks, if one of them can be dropped.
func (r *reader) getDroppableBytes() int {
	if !slices.ContainsFunc(r.blocks, isLoaded) {
		return 0
	}
	return r.blockBytes
}

func (r *reader) dropBlocks(isSelected func(*cachedBlock) bool) {
	r.service.reads.blockBytes -= r.blockBytes
	r.blocks, r.blockBytes = slices.DeleteFunc(r.blocks, isSelected), 0
	for _, block := range r.blocks {
		r.blockBytes += block.GetStoredBytes()
	}
	r.service.reads.blockBytes += r.blockBytes
}

// takeJob removes and returns the reader's next job, if it may start.
func (r *reader) takeJob() (job readJob, mayStart bool) {
	set, queue := &r.service.reads, &r.downloads
	if len(r.downloads) == 0 {
		queue = &r.jobs
	}
	if len(*queue) == 0 || r.runningCount >= maxReadJobCount-set.runningCount || (*queue)[0].isLarge() && !r.takeGrant() {
		return job, false
	}
	job, (*queue)[0], *queue = (*queue)[0], readJob{}, (*queue)[1:]
	return job, true
}

// takeGrant reports whether the first download has its memory. Otherwise it waits for that without a slot.
func (r *reader) takeGrant() bool {
	s := r.service
	if r.hasGrant {
		r.hasGrant = false
		return true
	}
	if !r.awaitsGrant {
		r.awaitsGrant = true
		s.largeDownloadBudget.Reserve(s.config.Loop, r.downloads[0].sizeBytes, func() {
			r.awaitsGrant, r.hasGrant = false, true
			s.startReadJobs()
		})
	}
	return false
}

// startReadJobs starts jobs of the readers in turn.
func (s *Service) startReadJobs() {
	set := &s.reads
	for index := 0; index < len(set.readers) && set.runningCount < maxReadJobCount; {
		r := set.readers[index]
		job, mayStart := r.takeJob()
		if !mayStart {
			index++
			continue
		}
		set.readers = append(slices.Delete(set.readers, index, index+1), r)
		weight := 1 + job.sizeBytes*maxReadJobCount*s.readDivisor/s.config.MemoryBytes // A block of a large append counts as several.
		r.runningCount, set.runningCount = r.runningCount+weight, set.runningCount+weight
		var err error
		s.config.Loop.Go(func() { err = job.work() }, func() {
			r.runningCount, set.runningCount, r.usedAt = r.runningCount-weight, set.runningCount-weight, s.config.Loop.Now()
			set.jobEndedAt.Store(int64(r.usedAt))
			if set.nextStalledReadAt = 0; err != nil {
				s.recordError(err)
			}
			if job.done(err); job.isLarge() {
				s.largeDownloadBudget.Release(job.sizeBytes)
			}
			s.startReadJobs()
		})
	}
}

// expireReaders answers the reads whose deadline has passed, and removes idle readers.
func (s *Service) expireReaders(now time.Duration) {
	isIdle := func(r *reader) bool {
		return now > r.usedAt+readTimeout && r.runningCount+len(r.jobs)+len(r.downloads) == 0
	}
	for _, r := range s.reads.readers {
		for len(r.requests) > 0 && now >= r.requests[0].deadline {
			if s.reads.nextStalledReadAt == 0 && now >= time.Duration(s.reads.jobEndedAt.Load())+readTimeout {
				s.reads.nextStalledReadAt = now + stalledReadInterval
			}
			r.answerRequest(r.requests[0], nil, errTimeout)
			r.jobs = slices.DeleteFunc(r.jobs, func(job readJob) bool { return job.request != nil && job.request.done == nil })
		}
		if isIdle(r) {
			r.dropBlocks(isLoaded)
		}
	}
	s.reads.readers = slices.DeleteFunc(s.reads.readers, isIdle)
}
