package keyindex

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const testDirectory = "/keys"

var testHasher = NewHasher([16]byte{1, 2, 3})

func makeTestKey(number int) Key {
	return testHasher.MakeKey(1, fmt.Appendf(nil, "payment-%d", number))
}

func makeTestValue(number int) Value {
	return Value{CommitTime: int64(number) + 1, FirstOffset: uint64(number), Digest: mixBits(uint64(number)), RecordCount: 1}
}

// fixture is an Index on a manual loop and an in-memory filesystem.
type fixture struct {
	*Index
	t        testing.TB
	manual   *eventloop.Manual
	disk     *vfs.Memory
	manifest []byte // The durable one.
}

func newFixture(t testing.TB, options Options) *fixture {
	t.Helper()
	f := &fixture{t: t, disk: vfs.NewMemory(rand.New(rand.NewPCG(1, 1)))}
	if err := f.openIndex(options); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fixture) openIndex(options Options) (err error) {
	f.manual = eventloop.NewManual()
	f.Index, err = Open(f.manual, ioscheduler.New(f.manual), f.disk, testDirectory, f.manifest, options)
	return err
}

func (f *fixture) crashAndReopen() {
	f.t.Helper()
	f.disk.Crash()
	if err := f.openIndex(f.options); err != nil {
		f.t.Fatal(err)
	}
}

// putKeys puts the test keys from start to end-1.
func (f *fixture) putKeys(logID uint64, start, end int) {
	for number := start; number < end; number++ {
		f.Put(logID, makeTestKey(number), makeTestValue(number))
	}
}

func (f *fixture) runCheckpoint() (err error) {
	f.Flush(func(manifest []byte, flushErr error) {
		if err = flushErr; err == nil {
			f.manifest = manifest
			f.CommitManifest()
		}
	})
	f.manual.RunUntilIdle()
	return err
}

// checkpointAndMerge flushes, lets the merges finish, and commits their result.
func (f *fixture) checkpointAndMerge() {
	f.t.Helper()
	for range 2 {
		if err := f.runCheckpoint(); err != nil {
			f.t.Fatal(err)
		}
		f.manual.Advance(time.Minute)
	}
}

func (f *fixture) loadKey(logID uint64, key Key) (value Value, found bool, err error) {
	f.Load(logID, key, func(v Value, ok bool, loadErr error) { value, found, err = v, ok, loadErr })
	f.manual.RunUntilIdle()
	return value, found, err
}

// checkKeys verifies the presence or absence of the test keys from start to end-1.
func (f *fixture) checkKeys(logID uint64, start, end int, expectedFound bool) {
	f.t.Helper()
	for number := start; number < end; number++ {
		value, found, err := f.loadKey(logID, makeTestKey(number))
		if err != nil || found != expectedFound || found && value != makeTestValue(number) {
			f.t.Fatalf("Load(log %d, key %d) = %+v, %t, %v; expected found=%t", logID, number, value, found, err, expectedFound)
		}
	}
}

func (f *fixture) exportPage(logID uint64, sinceTime int64, cursor []byte, maxBytes int) (page, nextCursor []byte, err error) {
	f.Export(logID, sinceTime, cursor, maxBytes, func(p, c []byte, exportErr error) { page, nextCursor, err = p, c, exportErr })
	f.manual.RunUntilIdle()
	return page, nextCursor, err
}
