package archiver

import (
	"cmp"
	"errors"
	"sync"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// minRecoveryReadBytes is the first limit of a job. It lets hundreds of groups read small logs at once.
	minRecoveryReadBytes = 32 << 10
	// recoveryReadCopyCount counts the compressed form of a block, its content, and its decoded appends or a copy for the disk.
	recoveryReadCopyCount = 3
)

// recoveryReadQueue bounds the memory of the blocks that the recoveries of all of a node's groups read. It is safe for concurrent use.
type recoveryReadQueue struct {
	mutex         sync.Mutex
	reservedBytes int
	waiting       []recoveryRead // Oldest first.
}

type recoveryRead struct {
	sizeBytes int
	loop      eventloop.Loop
	start     func()
}

// updateReads frees releasedBytes, queues added, and starts the reads that fit maxBytes. A larger read runs alone.
func (q *recoveryReadQueue) updateReads(maxBytes, releasedBytes int, added ...recoveryRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedBytes, q.waiting = q.reservedBytes-releasedBytes, append(q.waiting, added...)
	for len(q.waiting) > 0 && (q.reservedBytes == 0 || q.reservedBytes+q.waiting[0].sizeBytes <= maxBytes) {
		q.reservedBytes += q.waiting[0].sizeBytes
		q.waiting[0].loop.Post(q.waiting[0].start)
		q.waiting[0], q.waiting = recoveryRead{}, q.waiting[1:]
	}
}

// runRecoveryRead runs work in a job, once the node has memory for limitBytes of blocks. If work meets more, it is repeated with
// a higher limit. done must call release once nothing refers to the blocks.
func (s *Service) runRecoveryRead(limitBytes int, work func(*archive.Archive) error, done func(err error, release func())) {
	limitBytes = max(limitBytes, minRecoveryReadBytes)
	queue, maxBytes, sizeBytes := &cmp.Or(s.config.First, s).recoveryReads, s.config.MemoryBytes/2, recoveryReadCopyCount*limitBytes
	release := func() { queue.updateReads(maxBytes, sizeBytes) }
	queue.updateReads(maxBytes, 0, recoveryRead{sizeBytes, s.config.Loop, func() {
		a := s.archive.WithRetries(recoveryAttemptCount).WithReadLimit(limitBytes)
		var exceeded *archive.ReadLimitError
		s.runJob(func() error {
			if err := work(a); !errors.As(err, &exceeded) {
				return err
			}
			return nil
		}, func(err error) {
			if exceeded == nil {
				done(err, release)
				return
			}
			release()
			s.runRecoveryRead(max(exceeded.SizeBytes, 2*limitBytes), work, done)
		})
	}})
}

// runRecoveryJob is runRecoveryRead for a result that done does not retain.
func (s *Service) runRecoveryJob(work func(*archive.Archive) error, done func(error)) {
	s.runRecoveryRead(0, work, func(err error, release func()) {
		release()
		done(err)
	})
}
