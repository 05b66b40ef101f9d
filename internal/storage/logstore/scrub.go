package logstore

import (
	"errors"
)

// scrubCursor is the range of one log that the scrub has yet to read. endOffset is fixed when the
// scrub reaches the log, so that it leaves a log that grows faster than it reads.
type scrubCursor struct {
	log               *openLog // Nil before the first step.
	offset, endOffset uint64
}

// ScrubNext reads and verifies the next appends, about 256 KiB, and the index blocks that locate
// them. The calls cycle through all logs, from a random record on. Damage is handled as in any Read.
// done receives the bytes covered, and errors other than damage. Only one call may run at a time.
func (s *Store) ScrubNext(done func(sizeBytes int, err error)) {
	next := &s.scrub
	if !s.advanceScrub() {
		s.loop.Post(func() { done(0, nil) })
		return
	}
	request := &readRequest{log: next.log, offset: next.offset, endOffset: next.endOffset, maxBytes: stepBytes, isScrub: true}
	request.done = func(_ []byte, err error) {
		// The plan includes the damaged appends that the result lacks. It is empty for a refused read.
		next.offset = max(next.offset, request.plan.end.Offset)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrTrimmed) || errors.Is(err, ErrBusy) {
			err = nil
		} else if err != nil && request.plan.getSizeBytes() == 0 {
			next.offset = next.endOffset // The log's index is unreadable here.
		}
		done(request.plan.getSizeBytes(), err)
	}
	s.reads.startRead(request)
}

// advanceScrub moves the cursor to a retained record, and returns false if there is none.
func (s *Store) advanceScrub() bool {
	next := &s.scrub
	if next.log == nil {
		return s.drawScrubStart()
	}
	if next.offset = max(next.offset, next.log.startOffset); !next.log.isDropped && next.offset < next.endOffset {
		return true
	}
	for _, firstIncarnation := range []uint64{next.log.incarnation + 1, 0} {
		for _, log := range s.logs.IterateFrom(firstIncarnation) {
			if log.startOffset < log.end.Offset {
				*next = scrubCursor{log, log.startOffset, log.end.Offset}
				return true
			}
		}
	}
	return false
}

// drawScrubStart selects each record with the same probability, so that a node which restarts more
// often than it completes a pass leaves no record out.
func (s *Store) drawScrubStart() bool {
	var recordCount uint64
	for _, log := range s.logs.IterateFrom(0) {
		recordCount += log.end.Offset - log.startOffset
	}
	if recordCount == 0 {
		return false
	}
	index := s.options.Random.Uint64N(recordCount)
	for _, log := range s.logs.IterateFrom(0) {
		if index < log.end.Offset-log.startOffset {
			s.scrub = scrubCursor{log, log.startOffset + index, log.end.Offset}
			break
		}
		index -= log.end.Offset - log.startOffset
	}
	return true
}
