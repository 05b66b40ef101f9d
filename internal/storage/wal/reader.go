package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// MaxGapBytes is the largest gap between two locations that one disk read spans.
const MaxGapBytes = 16 << 10

// Reader reads, from jobs, everything that was appended and not reclaimed when it was created,
// whether written yet or not. It does not verify checksums. Its read methods are safe for
// concurrent use and keep no file open.
type Reader struct {
	wal         *WAL
	generation  *readerGeneration
	numbers     []uint64
	buffers     bufferList // Those with records that were not durable.
	endPosition uint64
	maxGapBytes uint64
}

// NewReader returns a Reader. Until its Release, no segment that it can read is recycled.
func (w *WAL) NewReader() *Reader {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reader := &Reader{
		wal:         w,
		generation:  w.segments.generations[len(w.segments.generations)-1],
		numbers:     w.segments.numbers,
		buffers:     w.cache.acquireView(w.durablePosition.Load()).buffers,
		endPosition: w.endPosition.Load(),
		maxGapBytes: MaxGapBytes,
	}
	reader.generation.readerCount++
	return reader
}

// Release ends the use of r. It runs on the loop of its handle, once, after the last read has returned.
func (r *Reader) Release() {
	w, generation, buffers := r.wal, r.generation, r.buffers
	r.generation, r.buffers = nil, nil
	w.runOnFlushLoop(func() {
		w.cache.releaseBuffers(buffers)
		generation.readerCount--
		w.recycleFreedSegments()
	})
}

// Read copies location to destination.
func (r *Reader) Read(location Location, destination []byte) error {
	_, err := r.ReadLocations([]Location{location}, destination)
	return err
}

// ReadLocations copies the concatenation of locations to destination and returns the number of
// bytes that it read from the disk. Ascending locations that are close share a disk read. The
// error wraps ErrReclaimed, or vfs.ErrCorrupt for a missing or truncated segment.
func (r *Reader) ReadLocations(locations []Location, destination []byte) (diskBytes int, err error) {
	return r.readRanges(locations, func(index int) []byte {
		part := destination[:locations[index].Length]
		destination = destination[len(part):]
		return part
	})
}

// ReadScattered is like ReadLocations, but copies locations[i] to destinations[i].
func (r *Reader) ReadScattered(locations []Location, destinations [][]byte) (diskBytes int, err error) {
	return r.readRanges(locations, func(index int) []byte { return destinations[index][:locations[index].Length] })
}

func (r *Reader) readRanges(locations []Location, getDestination func(index int) []byte) (diskBytes int, err error) {
	disk := blockReader{layout: r.wal.layout}
	defer disk.closeFile()
	step := stepBuffers.Get().(*[ReadStepBytes]byte)
	defer stepBuffers.Put(step)
	var stepStart, stepEnd uint64
	for index, location := range locations {
		if err := r.checkLocation(location); err != nil {
			return diskBytes, err
		}
		destination := getDestination(index)
		if data, isCached := r.buffers.findBytes(location); isCached {
			copy(destination, data)
			continue
		}
		for position := location.Position; position < location.End(); {
			if position < stepStart || position >= stepEnd {
				stepStart, stepEnd = planRead(position, locations[index:], disk.layout.getNextStart(position), r.maxGapBytes)
				if len(r.buffers) > 0 {
					stepEnd = min(stepEnd, r.buffers[0].position)
				}
				if err := disk.readBlocks(stepStart, step[:stepEnd-stepStart]); err != nil {
					return diskBytes, err
				}
				diskBytes += int(stepEnd - stepStart)
			}
			position += uint64(copy(destination[position-location.Position:], step[position-stepStart:stepEnd-stepStart]))
		}
	}
	return diskBytes, nil
}

func (r *Reader) checkLocation(location Location) error {
	layout := r.wal.layout
	if location.Position > r.endPosition || location.End() > min(r.endPosition, layout.getNextStart(location.Position)) {
		return fmt.Errorf("%w: %d bytes at position %d are outside the WAL, which ends at %d",
			vfs.ErrCorrupt, location.Length, location.Position, r.endPosition)
	}
	if _, exists := slices.BinarySearch(r.numbers, layout.getNumber(location.Position)); !exists {
		return fmt.Errorf("read position %d: %w", location.Position, ErrReclaimed)
	}
	if _, isCached := r.buffers.findBytes(location); !isCached && len(r.buffers) > 0 && location.End() > r.buffers[0].position {
		return fmt.Errorf("%w: %d bytes at position %d are not part of a record", vfs.ErrCorrupt, location.Length, location.Position)
	}
	return nil
}

// planRead returns the aligned range of one disk read that starts with position, which lies in
// locations[0], and includes as many of the next locations as is worthwhile.
func planRead(position uint64, locations []Location, segmentEnd, maxGapBytes uint64) (start, end uint64) {
	start, end = vfs.AlignDown(position), locations[0].End()
	limit := min(start+ReadStepBytes, segmentEnd)
	for _, next := range locations[1:] {
		if next.Position < start || next.Position > end+maxGapBytes || next.End() > limit {
			break
		}
		end = max(end, next.End())
	}
	return start, min(vfs.AlignUp(end), limit)
}

// ReadBlocking returns the unverified bytes at location, for a Replay whose record refers to an earlier one. An error wraps
// vfs.ErrCorrupt if the WAL no longer has them.
func (w *WAL) ReadBlocking(location Location) ([]byte, error) {
	reader := w.NewReader()
	defer reader.Release()
	data := make([]byte, min(int(location.Length), w.GetMaxRecordBytes()))
	err := reader.Read(location.Slice(0, len(data)), data)
	if errors.Is(err, ErrReclaimed) {
		err = fmt.Errorf("%w: %w", vfs.ErrCorrupt, err)
	}
	return data, err
}

// ReadRecords calls done in a later event with copies of whole records, each given by the Location
// that Append or Replay returned. Records from the disk are verified, and a mismatch gives
// ErrDamagedRecord. A missing or truncated segment also calls OnFatal. An urgent read is not paced.
func (w *WAL) ReadRecords(locations []Location, isUrgent bool, done func(records [][]byte, err error)) {
	w.readRecords(locations, MaxGapBytes, isUrgent, done)
}

// ScanRecords is ReadRecords with the fewest disk operations: a read spans a gap of any size.
func (w *WAL) ScanRecords(locations []Location, isUrgent bool, done func(records [][]byte, err error)) {
	w.readRecords(locations, ReadStepBytes, isUrgent, done)
}

func (w *WAL) readRecords(locations []Location, maxGapBytes uint64, isUrgent bool, done func(records [][]byte, err error)) {
	totalBytes := 0
	for _, location := range locations {
		totalBytes += recordHeaderBytes + int(location.Length)
	}
	arena, records := make([]byte, totalBytes), make([][]byte, len(locations))
	var coldRanges []Location // With their record headers.
	var coldRecords [][]byte
	for index, location := range locations {
		size := recordHeaderBytes + location.Length
		stored := arena[:size:size]
		arena, records[index] = arena[size:], stored[recordHeaderBytes:]
		if !w.ReadCached(location, records[index]) {
			coldRanges = append(coldRanges, Location{location.Position - recordHeaderBytes, size})
			coldRecords = append(coldRecords, stored)
		}
	}
	if len(coldRanges) == 0 {
		w.callerLoop.Post(func() { done(records, nil) })
		return
	}
	reader := w.NewReader()
	reader.maxGapBytes = maxGapBytes
	var err error
	read := func() { err = reader.readStoredRecords(coldRanges, coldRecords) }
	finish := func() {
		reader.Release()
		if errors.Is(err, vfs.ErrCorrupt) {
			w.runOnFlushLoop(func() { w.stopWithError(err) })
		}
		if err != nil {
			records = nil
		}
		done(records, err)
	}
	if isUrgent {
		w.scheduler.ChargeUrgent(reader.getReadCost(coldRanges))
		w.callerLoop.Go(read, finish)
	} else {
		w.scheduler.Submit(ioscheduler.CatchUp, ioscheduler.Job{Cost: reader.getReadCost(coldRanges), Work: read, Done: finish})
	}
}

// getReadCost returns the disk reads that r takes for the ascending locations.
func (r *Reader) getReadCost(locations []Location) (cost ioscheduler.Cost) {
	var start, end uint64
	for index, location := range locations {
		for position := max(location.Position, end); position < location.End(); position = end {
			start, end = planRead(position, locations[index:], r.wal.layout.getNextStart(position), r.maxGapBytes)
			cost.Bytes += int(end - start)
			cost.OperationCount++
		}
	}
	return cost
}

// readStoredRecords reads and verifies records together with their headers.
func (r *Reader) readStoredRecords(ranges []Location, destinations [][]byte) error {
	if _, err := r.ReadScattered(ranges, destinations); err != nil {
		return err
	}
	for index, stored := range destinations {
		if payload, isValid := decodeRecord(stored, ranges[index].Position); !isValid || recordHeaderBytes+len(payload) != len(stored) {
			return fmt.Errorf("read position %d: %w", ranges[index].Position+recordHeaderBytes, ErrDamagedRecord)
		}
	}
	return nil
}
