// Package wal is a node's write-ahead log: one sequence of records, shared by all groups, in
// segment files of a fixed size, which are recycled.
//
// A position is segment number * segment size + file offset. A segment holds frames, each of which
// starts on a block boundary, is padded with zeros to the next one, and is written once.
//
// Format version 1, little-endian. Frame header:
//
//	header checksum  4 bytes  CRC-32C of the other 44 bytes
//	version          4 bytes
//	salt             8 bytes  random value of the epoch
//	position         8 bytes  of this header
//	previous end     8 bytes  end of the previous frame, or the epoch's start
//	synced position  8 bytes  durable position when the write began
//	size             4 bytes  header and records, without padding
//	records checksum 4 bytes  CRC-32C of the concatenated record headers
//
// Record:
//
//	length    4 bytes
//	checksum  4 bytes  CRC-32C of the payload, seeded with its position
//	payload
//
// Salt and position tell current frames from the old content of a recycled segment. The log ends
// at the first invalid frame. That is a torn tail unless a later header or the checkpoint shows a
// greater synced position, in which case it is corruption. See docs/formats/wal.md.
//
// Several event loops can share one log. See WAL.ForLoop.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// DefaultSegmentBytes is the segment size of a production node.
	DefaultSegmentBytes = 32 << 20
	// MinSegmentBytes is the smallest valid segment size.
	MinSegmentBytes = 4 * vfs.BlockBytes
	// MaxSegmentBytes is the largest valid segment size.
	MaxSegmentBytes = 1 << 30
)

// ErrReclaimed reports a Location in a segment that has been freed.
var ErrReclaimed = errors.New("WAL segment has been reclaimed")

// ErrDamagedRecord reports a record that fails its checksum in ReadRecords. The WAL remains usable.
var ErrDamagedRecord = errors.New("WAL record fails its checksum")

// Location is a record's payload, or a part of it.
type Location struct {
	Position uint64
	Length   uint32
}

// Slice returns the length bytes of l that start at offset.
func (l Location) Slice(offset, length int) Location {
	if offset < 0 || length < 0 || offset+length > int(l.Length) {
		panic(fmt.Sprintf("slice offset=%d length=%d is outside a location of %d bytes", offset, length, l.Length))
	}
	return Location{l.Position + uint64(offset), uint32(length)}
}

// End returns the position after the last byte of l.
func (l Location) End() uint64 { return l.Position + uint64(l.Length) }

// Epoch is the part of the log that was written between two calls of Open. It starts on a block boundary.
type Epoch struct {
	Salt                       uint64
	StartPosition, EndPosition uint64
}

// Options configures Open. Loop, IOScheduler, FS and Directory are required.
type Options struct {
	Loop        eventloop.Loop
	IOScheduler *ioscheduler.Scheduler
	FS          vfs.FS
	Directory   string
	// SegmentBytes is a multiple of vfs.BlockBytes that never changes for a Directory. Zero selects
	// DefaultSegmentBytes.
	SegmentBytes uint64
	// Salt is the random, secret value of the new epoch.
	Salt uint64
	// Epochs is what GetEpochs returned after the previous Open. Those that end before
	// RetainPosition may be left out, except the last.
	Epochs []Epoch
	// RetainPosition is the position from which all segments must exist. Zero stands for the start
	// of the first epoch.
	RetainPosition uint64
	// SyncedPosition is a position that is known to have been durable.
	SyncedPosition uint64
	// OnFatal is called once, after a write or sync fails with an error other than ENOSPC, or when
	// ReadRecords finds a segment missing or truncated. The durable position never advances afterwards.
	OnFatal func(error)
	// OnNoSpace is called when there is no space for a segment, a write or a sync. isStalled says that
	// a flush is waiting for it. The WAL retries by itself.
	OnNoSpace func(isStalled bool)
}

// sharedLog is the state of an open log. Its methods require mutex, unless they run in a job.
type sharedLog struct {
	options Options // Call its functions, and methods of its IOScheduler that can start a job, only through callUnlocked.
	loop    lockingLoop
	layout  layout

	mutex         sync.Mutex // Protects all below. The atomic positions can be read without it.
	handles       []*WAL     // The first is that of options.Loop.
	isStartPosted bool       // A Flush of another loop has posted startJobs.
	epochs        []Epoch
	isStopped     bool // Closed or failed.

	// Invariant: durablePosition <= submittedPosition <= endPosition.
	endPosition       atomic.Uint64
	requestedPosition uint64 // endPosition at the last Flush.
	submittedPosition uint64 // End of the last frame given to a job.
	durablePosition   atomic.Uint64

	openFrame    frame // Receives appends. Its buffer is nil if there is none.
	sealedFrames []frame
	cache        cache
	header       []byte // Scratch space of AppendShared.

	flushes         []*flush // Running, oldest first.
	writeAheadCount int
	rewrite         rewriteState
	spacing         spacingState
	health          healthState
	waiters         []durableWaiter // Ascending by position.

	segments   segmentSet
	spares     sparePool
	retirement retirement

	lastFlushTime time.Duration // Of the last flush or probe.
}

// GetSegmentBytes returns the size of a segment.
func (w *WAL) GetSegmentBytes() uint64 { return w.layout.segmentBytes }

// GetMaxRecordBytes returns the size limit of Append.
func (w *WAL) GetMaxRecordBytes() int { return w.layout.getMaxRecordBytes() }

func (l layout) getMaxRecordBytes() int {
	return int(l.segmentBytes) - frameHeaderBytes - recordHeaderBytes - 1
}

// GetEndPosition returns the end of the last record, or the start of the current epoch.
func (w *WAL) GetEndPosition() uint64 { return w.endPosition.Load() }

// GetDurablePosition returns the position up to which all records are synced.
func (w *WAL) GetDurablePosition() uint64 { return w.durablePosition.Load() }

// GetUnsyncedBytes returns the distance from the durable position to the end.
func (w *WAL) GetUnsyncedBytes() uint64 {
	durablePosition := w.durablePosition.Load() // First, because it can pass an earlier end position.
	return w.endPosition.Load() - durablePosition
}

// Append copies the concatenation of parts as one record, which a later Flush writes. It never
// blocks or fails; the caller bounds GetUnsyncedBytes.
func (w *WAL) Append(parts ...[]byte) Location {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	location := w.copyRecord(parts...)
	w.appendedPosition = location.End()
	return location
}

func (w *sharedLog) copyRecord(parts ...[]byte) Location {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	location := w.reserveRecord(length)
	destination := w.openFrame.buffer.data[location.Position-recordHeaderBytes-w.openFrame.buffer.position:]
	binary.LittleEndian.PutUint64(destination, uint64(length)) // With 0 for the checksum.
	destination = destination[recordHeaderBytes:]
	for _, part := range parts {
		destination = destination[copy(destination, part):]
	}
	return location
}

// AppendShared is Append for a payload that lies in source, unless that is nil. It retains source, and leaves
// filling and copying it to the flush.
func (w *WAL) AppendShared(header, payload []byte, source *bufferpool.Buffer) Location {
	if source == nil {
		return w.Append(header, payload)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	location := w.reserveRecord(len(header) + len(payload))
	w.appendedPosition = location.End()
	w.header = binary.LittleEndian.AppendUint64(w.header[:0], uint64(location.Length)) // The length, and room for the checksum.
	w.header = append(w.header, header...)
	w.openFrame.buffer.deferCopy(location.Position-recordHeaderBytes, w.header, payload, source)
	return location
}

// reserveRecord adds a record of length bytes to the open frame, and writes none of them.
func (w *sharedLog) reserveRecord(length int) Location {
	recordBytes := uint64(recordHeaderBytes + length)
	if w.openFrame.buffer == nil || w.openFrame.end+recordBytes > w.openFrame.buffer.limit {
		if length > w.layout.getMaxRecordBytes() {
			panic(fmt.Sprintf("WAL record of %d bytes exceeds the limit of %d", length, w.layout.getMaxRecordBytes()))
		}
		w.startFrame(recordBytes)
	}
	frame := &w.openFrame
	location := Location{frame.end + recordHeaderBytes, uint32(length)}
	frame.end += recordBytes
	frame.buffer.end = frame.end
	w.endPosition.Store(frame.end)
	return location
}

// startFrame opens a frame with room for a record of recordBytes. No frame includes the last byte
// of a segment, so an end position always lies in the segment of its record.
func (w *sharedLog) startFrame(recordBytes uint64) {
	position := vfs.AlignUp(w.endPosition.Load())
	if nextSegment := w.layout.getNextStart(w.endPosition.Load()); position+frameHeaderBytes+recordBytes >= nextSegment {
		position = nextSegment
		w.spares.recordRollover(w.loop.Now())
	}
	w.startFrameAt(position, recordBytes)
}

func (w *sharedLog) startFrameAt(position, recordBytes uint64) {
	w.sealFrame()
	frameBytes := frameHeaderBytes + recordBytes
	if number := w.layout.getNumber(position); number != w.layout.getNumber(w.endPosition.Load()) {
		w.segments.numbers = append(w.segments.numbers, number)
	}
	w.openFrame = frame{
		openedAt:    w.loop.Now(),
		buffer:      w.cache.getBuffer(position, frameBytes, w.layout.getNextStart(position)-1),
		position:    position,
		previousEnd: w.endPosition.Load(),
		end:         position + frameHeaderBytes,
	}
}

func (w *sharedLog) sealFrame() {
	if w.openFrame.buffer != nil {
		w.sealedFrames = append(w.sealedFrames, w.openFrame)
		w.openFrame = frame{}
	}
}

func (w *sharedLog) stopWithError(err error) {
	if w.isStopped {
		return
	}
	w.isStopped = true
	if w.options.OnFatal != nil {
		w.callUnlocked(func() { w.options.OnFatal(err) })
	}
}

// Close closes the segment files without flushing. No job starts afterwards.
func (w *WAL) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	err := closeSegments(w.segments.writable)
	w.segments.writable = nil
	return err
}
