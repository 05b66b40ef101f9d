package wal

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// loopSet is a WAL on real files, with a handle on each of several real loops. The first is the flush loop.
type loopSet struct {
	options Options
	loops   []*eventloop.Runner
	handles []*WAL
}

func openLoopSet(t testing.TB, loopCount int, segmentBytes uint64) *loopSet {
	loop := eventloop.NewRunner()
	s := &loopSet{loops: []*eventloop.Runner{loop}, options: Options{
		Loop: loop, IOScheduler: ioscheduler.New(loop), FS: vfs.NewOS(), Directory: t.TempDir(), SegmentBytes: segmentBytes, Salt: 1,
		OnFatal: func(err error) { panic(err) },
	}}
	log, err := Open(s.options)
	disktest.Check(err)
	log.Start()
	s.handles = []*WAL{log}
	for range loopCount - 1 {
		sibling := loop.NewSibling()
		s.loops, s.handles = append(s.loops, sibling), append(s.handles, log.ForLoop(sibling))
	}
	return s
}

// runUntil runs the loops until wait returns, and closes the WAL.
func (s *loopSet) runUntil(wait func()) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, loop := range s.loops {
		running.Go(func() { loop.Run(ctx) })
	}
	wait()
	stop()
	running.Wait()
	for _, loop := range s.loops {
		loop.WaitForJobs()
	}
	disktest.Check(s.handles[0].Close())
}

// appender uses one handle as a shard does. It has no lock, so the race detector finds a callback on another loop.
type appender struct {
	*WAL
	t       *testing.T
	loop    *eventloop.Runner
	random  *rand.Rand
	records []testRecord
	// retainPosition is that of the oldest record that the appender may read.
	retainPosition atomic.Uint64
	// awaitedPosition, unless 0, must be durable before the next round. Only the batch hook checks it.
	awaitedPosition uint64
	remainingRounds int
	onDone          func()
}

const readRecordCount = 40

func (a *appender) runRound() {
	if a.remainingRounds--; a.remainingRounds < 0 {
		a.onDone()
		return
	}
	for range 1 + a.random.IntN(4) {
		added := testRecord{payload: make([]byte, 8+a.random.IntN(3000))}
		_, _ = rand.NewChaCha8([32]byte{byte(a.random.Uint32()), byte(a.random.Uint32())}).Read(added.payload)
		if a.random.IntN(3) == 0 {
			added.location = a.Append(added.payload)
		} else {
			source := bufferpool.AllocateUnfilled(len(added.payload)-8, bytesFiller(added.payload[8:]))
			added.location = a.AppendShared(added.payload[:8], source.Data, source)
			source.Release()
		}
		a.records = append(a.records, added)
	}
	recent := a.records[max(len(a.records)-readRecordCount, 0):]
	a.retainPosition.Store(recent[0].location.Position)
	a.KeepCache(a.random.IntN(8) == 0)
	if a.GetUnsyncedBytes() > 1<<30 || a.GetFirstPosition() > recent[0].location.Position || a.GetDelay() < 0 || a.GetCacheStart() > a.GetEndPosition() {
		a.t.Errorf("health = %+v, slow = %t and first position = %d are inconsistent", a.GetHealth(), a.IsSlow(), a.GetFirstPosition())
	}
	a.Flush()
	a.readRecord(recent[a.random.IntN(len(recent))], func() {
		if end := recent[len(recent)-1].location.End(); a.random.IntN(2) == 0 {
			a.awaitedPosition = end
		} else {
			a.FlushAndNotify(func() {
				if actual := a.GetDurablePosition(); actual < end {
					a.t.Errorf("durable position after FlushAndNotify = %d, expected at least %d", actual, end)
				}
				a.runRound()
			})
		}
	})
}

func (a *appender) finishBatch() {
	if a.awaitedPosition != 0 && a.GetDurablePosition() >= a.awaitedPosition {
		a.awaitedPosition = 0
		a.loop.Post(a.runRound)
	}
}

// readRecord checks expected through one of the ways to read.
func (a *appender) readRecord(expected testRecord, done func()) {
	checkPayload := func(actual []byte, err error) {
		if err != nil || !bytes.Equal(actual, expected.payload) {
			a.t.Errorf("the record at %+v differs from what was appended, error %v", expected.location, err)
		}
	}
	actual := make([]byte, expected.location.Length)
	if a.ReadCached(expected.location, actual) {
		checkPayload(actual, nil)
	}
	if a.random.IntN(2) == 0 {
		a.ReadRecords([]Location{expected.location}, a.random.IntN(2) == 0, func(records [][]byte, err error) {
			checkPayload(slices.Concat(records...), err)
			done()
		})
		return
	}
	var reader *Reader
	var view CacheView
	a.scheduler.Submit(ioscheduler.Read, ioscheduler.Job{
		Prepare: func() { reader, view = a.NewReader(), a.AcquireView(expected.location.Position) },
		Work: func() {
			if cached, isCached := view.FindBytes(expected.location); isCached {
				checkPayload(cached, nil)
			}
			checkPayload(actual, reader.Read(expected.location, actual))
		},
		Done: func() {
			reader.Release()
			a.ReleaseView(&view)
			done()
		},
	})
}

// A lost wake-up makes this test hang.
func TestLoopsThatShareALogReadAndRecoverEveryRecord(t *testing.T) {
	const loopCount, roundCount = 4, 250
	s := openLoopSet(t, loopCount, 64<<10)
	var appenders []*appender
	var unfinished sync.WaitGroup
	for index, loop := range s.loops {
		a := &appender{
			WAL: s.handles[index], t: t, loop: loop, random: rand.New(rand.NewPCG(1, uint64(index))), remainingRounds: roundCount, onDone: unfinished.Done,
		}
		a.SetCacheLimit(32 << 10)
		unfinished.Add(1)
		loop.SetBatchHook(a.finishBatch)
		loop.Post(a.runRound)
		appenders = append(appenders, a)
	}
	log, retainPosition := s.handles[0], uint64(0)
	s.loops[0].SetBatchHook(func() {
		appenders[0].finishBatch()
		retainPosition = math.MaxUint64
		for _, a := range appenders {
			retainPosition = min(retainPosition, a.retainPosition.Load())
		}
		log.Reclaim(retainPosition, func(_, _ uint64) bool { return false })
	})
	s.runUntil(unfinished.Wait)
	if log.GetFirstPosition() <= log.GetSegmentBytes() {
		t.Fatal("no segment was reclaimed")
	}

	s.options.Epochs, s.options.RetainPosition, s.options.Salt = log.GetEpochs(), log.GetFirstPosition(), 2
	reopened, err := Open(s.options)
	disktest.Check(err)
	defer func() { disktest.Check(reopened.Close()) }()
	replayed := map[Location][]byte{}
	disktest.Check(reopened.Replay(s.options.RetainPosition, func(payload []byte, location Location) error {
		replayed[location] = payload
		return nil
	}))
	for index, a := range appenders {
		for _, expected := range a.records {
			if expected.location.Position >= s.options.RetainPosition && !bytes.Equal(replayed[expected.location], expected.payload) {
				t.Fatalf("the replay lacks the record of loop %d at %+v", index, expected.location)
			}
			delete(replayed, expected.location)
		}
	}
	if len(replayed) > 0 {
		t.Errorf("the replay has %d records that no loop appended", len(replayed))
	}
}

// BenchmarkAppendsOfSeveralLoops measures the flush loop's capacity, with 1 KiB entries in rounds of 64.
func BenchmarkAppendsOfSeveralLoops(b *testing.B) {
	for name, loopCount := range map[string]int{"1": 1, "3": 3} {
		b.Run(name, func(b *testing.B) {
			s := openLoopSet(b, loopCount, DefaultSegmentBytes)
			source := bufferpool.Wrap(make([]byte, 1024))
			var unfinished sync.WaitGroup
			for index, handle := range s.handles {
				remainingCount := b.N / loopCount
				var runRound func()
				runRound = func() {
					if remainingCount -= 64; remainingCount < 0 {
						unfinished.Done()
						return
					}
					for range 64 {
						handle.AppendShared(nil, source.Data, source)
					}
					handle.FlushAndNotify(runRound)
				}
				unfinished.Add(1)
				s.loops[index].Post(runRound)
			}
			s.loops[0].SetBatchHook(func() { s.handles[0].Reclaim(math.MaxUint64, func(_, _ uint64) bool { return false }) })
			s.runUntil(unfinished.Wait)
		})
	}
}

func TestHandleFlushesThroughTheFlushLoopAndCallsBackOnItsOwn(t *testing.T) {
	f, loop := newFixture(t, 1, 64<<10), eventloop.NewManual()
	handle, calls := f.ForLoop(loop), []string{}
	location := handle.Append([]byte("record"))
	handle.FlushAndNotify(func() { calls = append(calls, "flushed") })
	handle.ReadRecords([]Location{location}, false, func(records [][]byte, _ error) { calls = append(calls, string(records[0])) })
	f.loop.Advance(10 * time.Millisecond)
	if actual := handle.GetDurablePosition(); actual != location.End() || len(calls) > 0 {
		t.Fatalf("durable position = %d with calls %v, expected %d with none before the handle's loop runs", actual, calls, location.End())
	}
	loop.RunUntilIdle()
	if expected := []string{"record", "flushed"}; !slices.Equal(calls, expected) {
		t.Errorf("calls = %v, expected %v", calls, expected)
	}
}

// A write-ahead job submits the records of another loop without syncing them.
func TestHandleFlushesRecordsThatWereWrittenAhead(t *testing.T) {
	f := newFixture(t, 1, 8<<20)
	handle := f.ForLoop(eventloop.NewManual())
	f.loop.SyncTime = time.Second
	for range maxFlushCount {
		f.appendRecord(minOverlapBytes)
		f.Flush()
		f.loop.Advance(2 * writeAheadDelay)
	}
	end := handle.Append(make([]byte, minWriteAheadBytes)).End()
	f.loop.SyncTime = 0           // The probes of a slow disk would start the flush.
	f.runOnFlushLoop(f.startJobs) // As after the preparation of a segment.
	if f.loop.Advance(10 * time.Second); f.submittedPosition != end || f.GetDurablePosition() == end {
		t.Fatalf("submitted position = %d and durable position = %d, expected only the first at %d", f.submittedPosition, f.GetDurablePosition(), end)
	}
	handle.Flush()
	if f.loop.Advance(10 * time.Second); handle.GetDurablePosition() != end {
		t.Errorf("durable position = %d, expected %d", handle.GetDurablePosition(), end)
	}
}

type fillerFunc func(data []byte)

func (fill fillerFunc) FillBuffer(data []byte) { fill(data) }

// ReadCached copies without the mutex, so the flush loop can evict the buffer meanwhile.
func TestReadCachedPinsItsBufferDuringTheCopy(t *testing.T) {
	f := newFixture(t, 1, 64<<10)
	var pinCountDuringCopy int
	source := bufferpool.AllocateUnfilled(100, fillerFunc(func([]byte) { pinCountDuringCopy = f.openFrame.buffer.pinCount }))
	defer source.Release()
	location := f.AppendShared(nil, source.Data, source)
	if isCached := f.ReadCached(location, make([]byte, location.Length)); !isCached || pinCountDuringCopy != 1 || f.openFrame.buffer.pinCount != 0 {
		t.Errorf("ReadCached = %t with pinCount %d during the copy and %d after it, expected true, 1 and 0", isCached, pinCountDuringCopy, f.openFrame.buffer.pinCount)
	}
}

func TestPinnedBufferKeepsItsBytesAfterItsEviction(t *testing.T) {
	f := newFixture(t, 1, 64<<10)
	expected := f.appendRecord(1000)
	pinned := f.pinBuffer(expected.location)
	f.commitRecords(100, 3000)
	if !pinned.isEvicted || !bytes.Equal(pinned.getBytes(expected.location), expected.payload) {
		t.Errorf("isEvicted = %t, expected an evicted buffer with the appended bytes", pinned.isEvicted)
	}
}
