package logstore

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const indexDirectory = "index"

// shuffledLoop is a Manual whose jobs take a random time, so that they overlap and end in any order.
type shuffledLoop struct {
	*eventloop.Manual
	random     *rand.Rand
	maxJobTime time.Duration
	timeOffset int64 // The wall clock time that earlier boots have used.
}

func (l *shuffledLoop) UnixNano() int64 { return l.Manual.UnixNano() + l.timeOffset }

func (l *shuffledLoop) Go(work, done func()) {
	if l.maxJobTime == 0 {
		l.Manual.Go(work, done)
		return
	}
	l.After(time.Duration(l.random.Int64N(int64(l.maxJobTime))), func() { l.Manual.Go(work, done) })
}

type modelAppend struct {
	start, end Boundary
	stored     []byte
	pieceCount int
}

// modelLog is the expected content of a log. A copy of it is a snapshot.
type modelLog struct {
	appends []modelAppend // Those not trimmed.
	end     Boundary
}

func (l modelLog) getStartOffset() uint64 {
	if len(l.appends) == 0 {
		return l.end.Offset
	}
	return l.appends[0].start.Offset
}

func (l modelLog) readAppends(offset, endOffset uint64, maxBytes int) []byte {
	var data []byte
	for _, next := range l.appends {
		if next.end.Offset <= offset {
			continue
		}
		if max(offset, next.start.Offset) >= endOffset || len(data) > 0 && len(data)+len(next.stored) > maxBytes {
			break
		}
		data = append(data, next.stored...)
	}
	return data
}

func (l modelLog) findBoundary(limit BoundaryLimit) Boundary {
	for _, next := range l.appends {
		if next.end.Offset > limit.Offset && next.start.Byte >= limit.Byte && next.end.PreviousCommitTime >= limit.CommitTime {
			return next.start
		}
	}
	return l.end
}

// testCheckpoint is what a node's checkpoint would hold.
type testCheckpoint struct {
	manifest []byte
	position uint64
	logs     []modelLog
}

// harness runs a Store over a real WAL on an in-memory disk, beside a model. A log's ID is its index in logs.
type harness struct {
	t            *testing.T
	random       *rand.Rand
	fs           *vfs.Memory
	unreadable   *unreadableFS // Wraps fs for the WAL and the store.
	loop         *shuffledLoop
	wal          *wal.WAL
	store        *Store
	segmentBytes uint64
	maxJobTime   time.Duration

	logs            []modelLog
	epochs          []wal.Epoch
	durable         testCheckpoint
	isCheckpointing bool
	checkpointError error
	fatalError      error
}

func newHarness(t *testing.T, seed, segmentBytes uint64, logCount int, maxJobTime time.Duration) *harness {
	h := &harness{t: t, random: rand.New(rand.NewPCG(seed, 1)), segmentBytes: segmentBytes, maxJobTime: maxJobTime}
	h.fs, h.durable.logs = vfs.NewMemory(h.random), make([]modelLog, logCount)
	h.requireNoError(errors.Join(h.fs.MakeDirectory("wal"), h.fs.MakeDirectory(indexDirectory), h.fs.SyncDirectory(".")))
	h.requireNoError(h.openStore())
	return h
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

// openStore boots from the durable checkpoint. Nothing is replayed, so the model reverts to it too.
func (h *harness) openStore() (err error) {
	loop := &shuffledLoop{Manual: eventloop.NewManual(), random: h.random, maxJobTime: h.maxJobTime}
	if h.loop != nil {
		loop.timeOffset = h.loop.UnixNano() - loop.UnixNano()
	}
	ioScheduler := ioscheduler.New(loop)
	h.unreadable = &unreadableFS{FS: h.fs, offsets: map[string]int64{}}
	h.loop, h.logs, h.isCheckpointing, h.fatalError = loop, slices.Clone(h.durable.logs), false, nil
	onFatal := func(err error) { h.fatalError = err }
	h.wal, err = wal.Open(wal.Options{
		Loop: loop, IOScheduler: ioScheduler, FS: h.unreadable, Directory: "wal", SegmentBytes: h.segmentBytes, Salt: h.random.Uint64(),
		Epochs: h.epochs, RetainPosition: h.durable.position, SyncedPosition: h.durable.position, OnFatal: onFatal,
	})
	if err != nil {
		return err
	}
	h.epochs = h.wal.GetEpochs()
	h.store, err = Open(loop, ioScheduler, h.unreadable, indexDirectory, h.durable.manifest, Options{WAL: h.wal, Random: h.random, OnFatal: onFatal})
	if err == nil {
		h.store.Start()
	}
	return err
}

func (h *harness) crashAndRestart() {
	h.t.Helper()
	h.fs.Crash()
	h.requireNoError(h.openStore())
}

// addAppend adds an append of recordCount random records, stored in about pieceCount WAL records.
func (h *harness) addAppend(logID, recordCount, recordBytes, pieceCount int) {
	log := &h.logs[logID]
	records := make([][]byte, recordCount)
	for index := range records {
		records[index] = make([]byte, recordBytes)
		for position := 0; position < recordBytes; position += 16 {
			records[index][position] = byte(h.random.Uint32())
		}
	}
	digest, bodyBytes := record.DigestRecords(records)
	added := record.Append{
		CommitTime: h.loop.UnixNano(), Digest: digest, FirstOffset: log.end.Offset, FirstByte: log.end.Byte,
		RecordCount: uint32(recordCount), BodyBytes: uint32(bodyBytes),
	}
	stored := record.EncodeBody(added.EncodeEnvelope(nil), records)
	chunks := slices.Collect(slices.Chunk(stored, min(len(stored)/pieceCount+1, h.wal.GetMaxRecordBytes()-8)))
	pieces := make([]wal.Location, len(chunks))
	for index := range chunks {
		index = (index + 1) % len(chunks) // The envelope of a bulk append is written last.
		pieces[index] = h.wal.Append([]byte("header"), chunks[index]).Slice(len("header"), len(chunks[index]))
	}
	h.store.Add(uint64(logID), &added, pieces)
	if h.random.IntN(20) == 0 {
		h.store.Add(uint64(logID), &added, pieces) // A replay repeats it.
	}
	end := Boundary{added.GetEndOffset(), log.end.Byte + uint64(len(stored)), added.CommitTime}
	log.appends, log.end = append(slices.Clip(log.appends), modelAppend{log.end, end, stored, len(pieces)}), end
}

func (h *harness) trimLog(logID int, offset uint64) {
	log := &h.logs[logID]
	for len(log.appends) > 0 && log.appends[0].end.Offset <= offset {
		log.appends = log.appends[1:]
	}
	log.end.Offset = max(log.end.Offset, offset)
	h.store.Trim(uint64(logID), offset)
}

func (h *harness) dropLog(logID int) {
	h.logs[logID] = modelLog{}
	h.store.Drop(uint64(logID))
}

// matchRead reports whether actual is a correct result of a Read, and returns the offset after it.
// A result may end early only at an append boundary, after at least one append.
func (l modelLog) matchRead(actual []byte, offset, endOffset uint64, maxBytes int) (nextOffset uint64, isCorrect bool) {
	expected := l.readAppends(offset, endOffset, maxBytes)
	nextOffset, sizeBytes, pieceCount := offset, 0, 0
	for _, next := range l.appends {
		if next.end.Offset > offset && sizeBytes < len(actual) {
			nextOffset, sizeBytes, pieceCount = next.end.Offset, sizeBytes+len(next.stored), pieceCount+next.pieceCount
		}
	}
	mayEnd := len(actual) == len(expected) || sizeBytes == len(actual) && pieceCount > 0
	return nextOffset, mayEnd && bytes.HasPrefix(expected, actual)
}

// startCheckpoint follows the checkpoint protocol of package storage.
func (h *harness) startCheckpoint() {
	if h.isCheckpointing {
		return
	}
	h.isCheckpointing = true
	checkpoint := testCheckpoint{position: h.wal.GetEndPosition(), logs: slices.Clone(h.logs)}
	h.wal.Flush()
	var commitWhenDurable func()
	commitWhenDurable = func() {
		if h.wal.GetDurablePosition() < checkpoint.position {
			h.loop.After(time.Millisecond, commitWhenDurable)
			return
		}
		h.durable, h.isCheckpointing = checkpoint, false
		h.store.CommitManifest()
		h.wal.Reclaim(checkpoint.position, h.store.IsRangeLive)
	}
	h.store.Flush(func(manifest []byte, err error) {
		if checkpoint.manifest, h.checkpointError = manifest, err; err != nil {
			h.isCheckpointing = false
			return
		}
		h.loop.After(h.maxJobTime, commitWhenDurable)
	})
}

func (h *harness) waitUntil(condition func() bool) {
	h.t.Helper()
	h.loop.RunUntilIdle()
	for deadline := h.loop.Now() + time.Hour; !condition(); h.loop.Advance(max(time.Millisecond, h.maxJobTime)) {
		if h.loop.Now() > deadline {
			h.t.Fatal("the condition is still false after a simulated hour")
		}
	}
}

func (h *harness) runCheckpoint() {
	h.t.Helper()
	h.waitUntil(func() bool { return !h.isCheckpointing })
	h.startCheckpoint()
	h.waitUntil(func() bool { return !h.isCheckpointing })
	h.requireNoError(h.checkpointError)
}

// runIdle advances the time by duration, with the checkpoints that the store asks for.
func (h *harness) runIdle(duration time.Duration) {
	h.t.Helper()
	for end := h.loop.Now() + duration; h.loop.Now() < end; {
		if h.loop.Advance(3 * time.Second); h.store.HasChanges() {
			h.runCheckpoint()
		}
	}
}

func (h *harness) readLog(logID int, offset uint64, maxBytes int) (data []byte, err error) {
	h.t.Helper()
	isDone := false
	h.store.Read(uint64(logID), offset, math.MaxUint64, maxBytes, 1, func(result []byte, resultError error) {
		data, err, isDone = result, resultError, true
	})
	h.waitUntil(func() bool { return isDone })
	return data, err
}

// verifyLogs compares the bounds and the whole content of every log with the model.
func (h *harness) verifyLogs() {
	h.t.Helper()
	for logID, log := range h.logs {
		actual := [2]uint64{h.store.GetStartOffset(uint64(logID)), h.store.GetEndOffset(uint64(logID))}
		if expected := [2]uint64{log.getStartOffset(), log.end.Offset}; actual != expected {
			h.t.Fatalf("bounds of log %d = %v, expected %v", logID, actual, expected)
		}
		for offset, isEnd := log.getStartOffset(), false; !isEnd; isEnd = offset == log.end.Offset {
			data, err := h.readLog(logID, offset, maxReadBytes)
			h.requireNoError(err)
			nextOffset, isCorrect := log.matchRead(data, offset, math.MaxUint64, maxReadBytes)
			if !isCorrect {
				h.t.Fatalf("log %d has %d bytes from offset %d that differ from the model", logID, len(data), offset)
			}
			offset = nextOffset
		}
	}
	h.requireNoError(h.fatalError)
}

func (h *harness) getLiveSegmentCount() int {
	count := 0
	for start := uint64(0); start+h.segmentBytes <= h.wal.GetEndPosition(); start += h.segmentBytes {
		if h.store.IsRangeLive(start, start+h.segmentBytes) {
			count++
		}
	}
	return count
}

func (h *harness) listFiles() []string {
	h.t.Helper()
	names, err := h.fs.List(indexDirectory)
	if !errors.Is(err, fs.ErrNotExist) {
		h.requireNoError(err)
	}
	return names
}
