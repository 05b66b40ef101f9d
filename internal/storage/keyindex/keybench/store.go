package main

import (
	"context"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// indexStore drives a keyindex.Index on an event loop.
type indexStore struct {
	directory  string
	options    keyindex.Options
	filesystem *vfs.Faulty
	hasher     keyindex.Hasher
	loop       *eventloop.Runner
	stopLoop   func()
	index      *keyindex.Index
	manifest   []byte

	checkpointSemaphore chan struct{}
	batchDone           chan struct{}
	pendingCount        int // The running batch and its loads.
	lookupCount         int
	loadCount           int
}

func openStore(directory string, memoryBudgetBytes uint64) *indexStore {
	s := &indexStore{
		directory: directory, filesystem: vfs.NewFaulty(vfs.NewOS(), vfs.DiskModel{}), hasher: keyindex.NewHasher([16]byte{1}),
		options:             keyindex.Options{MemoryBudgetBytes: memoryBudgetBytes, OnFatal: exitOnError},
		checkpointSemaphore: make(chan struct{}, 1), batchDone: make(chan struct{}, 1),
	}
	s.openIndex()
	return s
}

func (s *indexStore) openIndex() {
	var err error
	s.loop = eventloop.NewRunner()
	s.index, err = keyindex.Open(s.loop, ioscheduler.New(s.loop), s.filesystem, s.directory, s.manifest, s.options)
	exitOnError(err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { s.loop.Run(ctx); close(stopped) }()
	s.stopLoop = func() { cancel(); <-stopped; s.loop.WaitForJobs() }
}

func (s *indexStore) finishPending() {
	if s.pendingCount--; s.pendingCount == 0 {
		s.batchDone <- struct{}{}
	}
}

// runBatch runs batch on the loop, and waits for it and its lookups.
func (s *indexStore) runBatch(batch func()) {
	s.loop.Post(func() {
		s.pendingCount++
		batch()
		s.finishPending()
	})
	<-s.batchDone
}

func (s *indexStore) lookupKey(logID uint64, raw []byte, done func(keyindex.Value, bool)) {
	key := s.hasher.MakeKey(logID, raw)
	s.lookupCount++
	if value, found, final := s.index.Get(logID, key); final {
		done(value, found)
		return
	}
	s.loadCount++
	s.pendingCount++
	s.index.Load(logID, key, func(value keyindex.Value, found bool, err error) {
		exitOnError(err)
		done(value, found)
		s.finishPending()
	})
}

func (s *indexStore) putKey(logID uint64, raw []byte, value keyindex.Value) {
	s.index.Put(logID, s.hasher.MakeKey(logID, raw), value)
}

// startCheckpoint waits for the previous checkpoint and starts the next.
func (s *indexStore) startCheckpoint() {
	s.checkpointSemaphore <- struct{}{}
	s.runBatch(func() {
		s.index.Flush(func(manifest []byte, err error) {
			exitOnError(err)
			s.manifest = manifest
			s.index.CommitManifest()
			<-s.checkpointSemaphore
		})
	})
}

func (s *indexStore) getStats() (stats keyindex.Stats) {
	s.runBatch(func() { stats = s.index.GetStats() })
	return stats
}

// reopenIndex closes and opens the index, and returns the duration of the opening.
func (s *indexStore) reopenIndex() time.Duration {
	s.closeIndex()
	start := time.Now()
	s.openIndex()
	return time.Since(start)
}

func (s *indexStore) closeIndex() {
	s.stopLoop()
	exitOnError(s.index.Close())
}
