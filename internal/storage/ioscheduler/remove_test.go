package ioscheduler

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestRemoveFileFreesBlocksInPacedSteps(t *testing.T) {
	const path, sizeBytes = "/file", 16 * removalStepBytes
	loop, disk := eventloop.NewManual(), vfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
	if err := vfs.AllocateFile(disk, path, sizeBytes); err != nil {
		t.Fatal(err)
	}
	observer, err := disk.Open(path, 0)
	if err != nil {
		t.Fatal(err)
	}
	ioScheduler := New(loop)
	ioScheduler.RecordFlush(Flush{DeviceTime: time.Millisecond})
	doneCount := 0
	countResult := func(err error) {
		if doneCount++; err != nil {
			t.Error(err)
		}
	}
	ioScheduler.RemoveFile(disk, path, countResult)
	loop.Advance(10 * time.Millisecond)
	if _, err := disk.Open(path, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Open returned %v, expected fs.ErrNotExist", err)
	}
	if actual, _ := observer.GetSize(); doneCount != 0 || actual == sizeBytes || actual < sizeBytes/2 {
		t.Fatalf("after 10 ms: doneCount=%d and %d of %d bytes remain, expected 0 and over half", doneCount, actual, sizeBytes)
	}
	ioScheduler.RemoveFile(disk, "/missing", countResult)
	for range 20 { // Nothing is paced while the WAL is idle.
		ioScheduler.RecordFlush(Flush{DeviceTime: time.Millisecond})
		loop.Advance(10 * time.Millisecond)
	}
	if actual, _ := observer.GetSize(); doneCount != 2 || actual > removalStepBytes {
		t.Fatalf("after 210 ms: doneCount=%d and %d bytes remain, expected 2 and at most one step", doneCount, actual)
	}
}
