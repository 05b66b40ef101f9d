package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// minStalledReadAge is the age from which one read counts as stalled. A queue on a working disk is shorter.
const minStalledReadAge = 250 * time.Millisecond

// readTimer is a filesystem that records the start times of the running reads and opens.
type readTimer struct {
	vfs.FS
	getTime func() time.Duration

	mutex      sync.Mutex
	startTimes []time.Duration // In ascending order.
}

type timedFile struct {
	vfs.File
	timer *readTimer
}

func (t *readTimer) recordStart() (startTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startTime = t.getTime()
	t.startTimes = append(t.startTimes, startTime)
	return startTime
}

func (t *readTimer) recordEnd(startTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.startTimes, startTime)
	t.startTimes = slices.Delete(t.startTimes, index, index+1)
}

func (t *readTimer) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	if flags&vfs.Create == 0 {
		defer t.recordEnd(t.recordStart())
	}
	file, err := t.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return timedFile{file, t}, nil
}

func (f timedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.timer.recordEnd(f.timer.recordStart())
	return f.File.ReadAt(data, offset)
}

// GetStalledReadAge returns the age of the oldest running read of the disk, or 0 if that is below minStalledReadAge.
func (s *Store) GetStalledReadAge() time.Duration {
	t := s.readTimer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := t.getTime(); len(t.startTimes) > 0 && now-t.startTimes[0] >= minStalledReadAge {
		return now - t.startTimes[0]
	}
	return 0
}
