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
// All methods of WAL run on the event loop.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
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

// WAL is an open log.
type WAL struct {
	options   Options
	loop      eventloop.Loop
	layout    layout
	epochs    []Epoch
	isStopped bool // Closed or failed.

	// Invariant: durablePosition <= submittedPosition <= endPosition.
	endPosition       uint64
	requestedPosition uint64 // endPosition at the last Flush.
	submittedPosition uint64 // End of the last frame given to a job.
	durablePosition   uint64

	openFrame    frame // Receives appends. Its buffer is nil if there is none.
	sealedFrames []frame
	cache        cache
	header       []byte // Scratch space of AppendShared.

	flushes        []*flush // Running, oldest first.
	isWritingAhead bool
	rewrite        rewriteState
	spacing        spacingState
	health         healthState
	waiters        []durableWaiter // Ascending by position.

	segments   segmentSet
	spares     sparePool
	retirement retirement

	lastFlushTime time.Duration // Of the last flush or probe.
}

// GetSegmentBytes returns the size of a segment.
func (w *WAL) GetSegmentBytes() uint64 { return w.layout.segmentBytes }

// GetMaxRecordBytes returns the size limit of Append.
func (w *WAL) GetMaxRecordBytes() int {
	return int(w.layout.segmentBytes) - frameHeaderBytes - recordHeaderBytes - 1
}

// GetEndPosition returns the end of the last record, or the start of the current epoch.
func (w *WAL) GetEndPosition() uint64 { return w.endPosition }

// GetDurablePosition returns the position up to which all records are synced.
func (w *WAL) GetDurablePosition() uint64 { return w.durablePosition }

// Append copies the concatenation of parts as one record, which a later Flush writes. It never
// blocks or fails; the caller bounds GetEndPosition() - GetDurablePosition().
func (w *WAL) Append(parts ...[]byte) Location {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	location := w.reserveRecord(length)
	destination := w.openFrame.buffer.data[location.Position-recordHeaderBytes-w.openFrame.buffer.position:]
	binary.LittleEndian.PutUint32(destination, uint32(length))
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
	location := w.reserveRecord(len(header) + len(payload))
	w.header = binary.LittleEndian.AppendUint64(w.header[:0], uint64(location.Length)) // The length, and room for the checksum.
	w.header = append(w.header, header...)
	w.openFrame.buffer.deferCopy(location.Position-recordHeaderBytes, w.header, payload, source)
	return location
}

// reserveRecord adds a record of length bytes to the open frame, and writes none of them.
func (w *WAL) reserveRecord(length int) Location {
	recordBytes := uint64(recordHeaderBytes + length)
	if w.openFrame.buffer == nil || w.openFrame.end+recordBytes > w.openFrame.buffer.limit {
		if length > w.GetMaxRecordBytes() {
			panic(fmt.Sprintf("WAL record of %d bytes exceeds the limit of %d", length, w.GetMaxRecordBytes()))
		}
		w.startFrame(recordBytes)
	}
	frame := &w.openFrame
	location := Location{frame.end + recordHeaderBytes, uint32(length)}
	frame.end += recordBytes
	frame.buffer.end, w.endPosition = frame.end, frame.end
	return location
}

// startFrame opens a frame with room for a record of recordBytes. No frame includes the last byte
// of a segment, so an end position always lies in the segment of its record.
func (w *WAL) startFrame(recordBytes uint64) {
	position := vfs.AlignUp(w.endPosition)
	if nextSegment := w.layout.getNextStart(w.endPosition); position+frameHeaderBytes+recordBytes >= nextSegment {
		position = nextSegment
		w.spares.recordRollover(w.loop.Now())
	}
	w.startFrameAt(position, recordBytes)
}

func (w *WAL) startFrameAt(position, recordBytes uint64) {
	w.sealFrame()
	frameBytes := frameHeaderBytes + recordBytes
	if number := w.layout.getNumber(position); number != w.layout.getNumber(w.endPosition) {
		w.segments.numbers = append(w.segments.numbers, number)
	}
	w.openFrame = frame{
		openedAt:    w.loop.Now(),
		buffer:      w.cache.getBuffer(position, frameBytes, w.layout.getNextStart(position)-1),
		position:    position,
		previousEnd: w.endPosition,
		end:         position + frameHeaderBytes,
	}
}

func (w *WAL) sealFrame() {
	if w.openFrame.buffer != nil {
		w.sealedFrames = append(w.sealedFrames, w.openFrame)
		w.openFrame = frame{}
	}
}

func (w *WAL) stopWithError(err error) {
	if w.isStopped {
		return
	}
	w.isStopped = true
	if w.options.OnFatal != nil {
		w.options.OnFatal(err)
	}
}

// Close closes the segment files without flushing. No job starts afterwards.
func (w *WAL) Close() error {
	w.isStopped = true
	err := closeSegments(w.segments.writable)
	w.segments.writable = nil
	return err
}
