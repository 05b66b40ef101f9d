package keyindex

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// shuffledLoop runs single jobs and callbacks in random order, so that calls land between any two steps.
type shuffledLoop struct {
	*eventloop.Manual
	random *rand.Rand
	events []func()
}

func (l *shuffledLoop) Post(event func())    { l.events = append(l.events, event) }
func (l *shuffledLoop) Go(work, done func()) { l.Post(func() { work(); l.Post(done) }) }

func (l *shuffledLoop) runEvent() {
	l.Advance(100 * time.Millisecond)
	if len(l.events) > 0 {
		index := l.random.IntN(len(l.events))
		event := l.events[index]
		l.events = slices.Delete(l.events, index, index+1)
		event()
	}
}

type modelKey struct {
	logID  uint64
	number int
}

// model is the expected content of an index.
type model struct {
	values   map[modelKey]Value
	horizons map[uint64]int64
}

func (m model) clone() model { return model{maps.Clone(m.values), maps.Clone(m.horizons)} }

func (m model) getValue(key modelKey) (Value, bool) {
	value, found := m.values[key]
	if horizon, limited := m.horizons[key.logID]; !found || limited && value.CommitTime < horizon {
		return Value{}, false
	}
	return value, true
}

type modelCheckpoint struct {
	manifest []byte
	model    model
}

type modelRun struct {
	t                  *testing.T
	random             *rand.Rand
	options            Options
	logCount, keyCount int

	disk     *vfs.Memory
	loop     *shuffledLoop
	index    *Index
	model    model
	clock    int64
	flushing bool
	// checkpoints lists the committed checkpoint, then the later ones. A crash can recover any of them.
	checkpoints []modelCheckpoint
}

func makeModelKey(number int) Key {
	switch number % 4 {
	case 0: // Time-ordered, so that prefixes exclude runs.
		return testHasher.MakeKey(1, fmt.Appendf(nil, "%08x-7000", number))
	case 1: // Hashes that agree in one half, and slots that span blocks.
		return Key{Hash: Hash{uint64(number%3) * (math.MaxUint64 / 2), mixBits(uint64(number))}}
	default:
		return makeTestKey(number)
	}
}

func (m *modelRun) chooseKey() modelKey {
	return modelKey{uint64(m.random.IntN(1+m.random.IntN(m.logCount))) * 1e15, m.random.IntN(m.keyCount)}
}

func (m *modelRun) crashAndRecover() {
	m.disk.Crash()
	m.disk.SetHook(nil)
	recovered := m.checkpoints[m.random.IntN(len(m.checkpoints))]
	m.checkpoints, m.model, m.flushing = []modelCheckpoint{recovered}, recovered.model.clone(), false
	m.loop = &shuffledLoop{Manual: eventloop.NewManual(), random: m.random}
	var err error
	if m.index, err = Open(m.loop, ioscheduler.New(m.loop), m.disk, testDirectory, recovered.manifest, m.options); err != nil {
		m.t.Fatal(err)
	}
	for _, logID := range slices.Sorted(maps.Keys(m.model.horizons)) {
		m.index.SetHorizon(logID, m.model.horizons[logID])
	}
	m.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if (operation == vfs.OperationWrite || operation == vfs.OperationSync) && m.random.IntN(40) == 0 {
			return syscall.ENOSPC
		}
		return nil
	})
}

func (m *modelRun) putRandomValue() {
	key := m.chooseKey()
	m.clock++
	value := Value{m.clock/64*64 - 64*m.random.Int64N(3), m.random.Uint64() >> m.random.IntN(64), m.random.Uint64(), m.random.Uint32() >> m.random.IntN(40)}
	if m.random.IntN(20) == 0 {
		value.CommitTime = m.random.Int64N(m.clock) / 64 * 64
	}
	m.index.Put(key.logID, makeModelKey(key.number), value)
	if stored, found := m.model.values[key]; !found || value.CommitTime > stored.CommitTime {
		m.model.values[key] = value
	}
}

func (m *modelRun) startFlush() {
	if m.flushing {
		return
	}
	m.flushing = true
	captured := m.model.clone()
	m.index.Flush(func(manifest []byte, err error) {
		m.flushing = false
		if err != nil {
			if !vfs.IsNoSpace(err) {
				m.t.Fatal(err)
			}
			return
		}
		m.checkpoints = append(m.checkpoints, modelCheckpoint{manifest, captured})
		if m.random.IntN(4) > 0 {
			m.index.CommitManifest()
			m.checkpoints = m.checkpoints[len(m.checkpoints)-1:]
		}
	})
}

func (m *modelRun) checkKey(key modelKey) {
	expected, expectedFound := m.model.getValue(key)
	if actual, found, final := m.index.Get(key.logID, makeModelKey(key.number)); final && (actual != expected || found != expectedFound) {
		m.t.Fatalf("Get(%v) = %+v, %t; expected %+v, %t", key, actual, found, expected, expectedFound)
	}
	finished := false
	m.index.Load(key.logID, makeModelKey(key.number), func(actual Value, found bool, err error) {
		if finished = true; err != nil || actual != expected || found != expectedFound {
			m.t.Fatalf("Load(%v) = %+v, %t, %v; expected %+v, %t", key, actual, found, err, expected, expectedFound)
		}
	})
	for !finished {
		m.loop.runEvent()
	}
}

func (m *modelRun) runOperation() {
	switch choice, logID := m.random.IntN(200), m.chooseKey().logID; {
	case choice < 70:
		for range 1 + m.random.IntN(1+m.options.MemtableKeys/2) {
			m.putRandomValue()
		}
	case choice < 100:
		m.startFlush()
	case choice < 120:
		m.checkKey(m.chooseKey())
	case choice < 122:
		m.index.Drop(logID)
		maps.DeleteFunc(m.model.values, func(key modelKey, _ Value) bool { return key.logID == logID })
		delete(m.model.horizons, logID)
	case choice < 126:
		horizon := m.random.Int64N(m.clock + 1)
		m.index.SetHorizon(logID, horizon)
		m.model.horizons[logID] = max(m.model.horizons[logID], horizon)
	case choice < 129:
		m.crashAndRecover()
	default:
		m.loop.runEvent()
		m.loop.runEvent()
	}
}

func TestIndexMatchesModelThroughCrashes(t *testing.T) {
	t.Parallel()
	for _, size := range []struct {
		options                                       Options
		logCount, keyCount, operationCount, seedCount int
	}{
		{Options{MemtableKeys: 1, MergeFanout: 2}, 2, 8, 2000, 6},
		{Options{MemtableKeys: 16, MergeFanout: 3, MaxRunKeys: 200}, 5, 100, 2000, 6},
		{Options{MemtableKeys: 64, MemoryBudgetBytes: 30_000}, 40, 60, 1500, 3},
		{Options{MemtableKeys: 4000, MergeFanout: 2}, 2, 8000, 250, 2},
	} {
		for seed := range uint64(size.seedCount) {
			t.Run(fmt.Sprintf("memtableKeys=%d/seed=%d", size.options.MemtableKeys, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 0))
				m := &modelRun{
					t: t, random: random, options: size.options, logCount: size.logCount, keyCount: size.keyCount, disk: vfs.NewMemory(random),
					checkpoints: []modelCheckpoint{{model: model{map[modelKey]Value{}, map[uint64]int64{}}}},
				}
				m.crashAndRecover()
				for range size.operationCount {
					m.runOperation()
				}
				for logIndex := range uint64(size.logCount) {
					for number := range size.keyCount {
						m.checkKey(modelKey{logIndex * 1e15, number})
					}
				}
			})
		}
	}
}
