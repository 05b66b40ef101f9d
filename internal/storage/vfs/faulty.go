package vfs

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// threadSleepLimit is the final part of a delay that uses sleepThread instead of a Go timer.
	threadSleepLimit = 3 * time.Millisecond
	// syncSampleCount is the number of recent syncs in GetUninjectedFsyncP99.
	syncSampleCount = 4096
)

// DiskModel is the permanent behavior that a Faulty adds to its disk. Zero values add nothing.
type DiskModel struct {
	FsyncLatency   time.Duration
	BandwidthBytes uint64 // Bytes per second, shared by reads and writes in FIFO order.
	// OperationsPerSecond is the rate of a token bucket that reads, writes and cache flushes share.
	OperationsPerSecond uint32
	// RefillInterval, if not 0, makes both limits token buckets that are refilled at this interval. See Throttle.
	RefillInterval time.Duration
}

// Faults is the set of active faults. The zero value has none.
type Faults struct {
	FsyncDelay     time.Duration // Added to each file and directory sync.
	FsyncStall     bool          // Syncs block.
	DiskStall      bool          // Syncs, reads, writes and allocations block.
	BandwidthBytes uint64        // As in DiskModel; the lower limit applies.
	FsyncError     bool          // Syncs fail with EIO.
	// DiskFull reports no free space, and fails growth with ENOSPC beyond the size of the files
	// that were removed since the fault began.
	DiskFull bool
}

// Faulty wraps an FS with a disk model and with faults that change at run time. It uses the real
// clock.
type Faulty struct {
	FS
	model  DiskModel
	device device

	mutex       sync.Mutex
	faults      Faults
	changed     chan struct{} // Closed and replaced when faults changes.
	bandwidth   Throttle
	freedBytes  int64 // Space that is usable during DiskFull.
	syncSamples [syncSampleCount]time.Duration
	syncCount   int
}

// NewFaulty returns inner with model applied and no faults.
func NewFaulty(inner FS, model DiskModel) *Faulty {
	return &Faulty{
		FS: inner, model: model, changed: make(chan struct{}),
		device: device{model: model, startTime: time.Now(), files: map[string]*deviceFile{}},
	}
}

// SetFaults replaces the active faults. Waiting calls continue under the new faults.
func (f *Faulty) SetFaults(faults Faults) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if faults.BandwidthBytes != f.faults.BandwidthBytes {
		f.bandwidth = Throttle{}
	}
	if !f.faults.DiskFull {
		f.freedBytes = 0
	}
	f.faults = faults
	close(f.changed)
	f.changed = make(chan struct{})
}

// GetFaults returns the active faults.
func (f *Faulty) GetFaults() Faults {
	faults, _ := f.watchFaults()
	return faults
}

func (f *Faulty) watchFaults() (Faults, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults, f.changed
}

// GetWrittenBytes returns the number of bytes written through f.
func (f *Faulty) GetWrittenBytes() uint64 { return f.GetUsage().WrittenBytes }

// GetUsage returns the work that has been issued through f.
func (f *Faulty) GetUsage() DeviceUsage { return f.device.getUsage() }

// GetUninjectedFsyncP99 returns the 99th percentile, over the last 4,096 file syncs, of the time
// that the inner filesystem took for the sync and for the file's last write before it.
func (f *Faulty) GetUninjectedFsyncP99() time.Duration {
	f.mutex.Lock()
	samples := slices.Clone(f.syncSamples[:min(f.syncCount, syncSampleCount)])
	f.mutex.Unlock()
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[len(samples)*99/100]
}

// sleepUntil returns true at deadline, or false as soon as changed is closed. sleep takes the last part.
func sleepUntil(deadline time.Time, changed <-chan struct{}, sleep func(time.Duration)) bool {
	if remaining := time.Until(deadline); remaining > threadSleepLimit {
		select {
		case <-time.After(remaining - threadSleepLimit/2):
		case <-changed:
			return false
		}
	}
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		sleep(remaining)
	}
	return true
}

// runTransfer queues a transfer of sizeBytes, runs it, and returns at the end of its slot in the
// queue, or at the result of schedule if that is later. The time of the inner filesystem overlaps the modelled time.
func (f *Faulty) runTransfer(sizeBytes int, schedule func() time.Time, sleep func(time.Duration), transfer func()) {
	faults, changed := f.watchFaults()
	for ; faults.DiskStall; faults, changed = f.watchFaults() {
		<-changed
	}
	deadline, operationDeadline := f.reserveBandwidth(sizeBytes), schedule()
	transfer()
	for !sleepUntil(getLaterTime(deadline, operationDeadline), changed, sleep) {
		previous := faults
		if faults, changed = f.watchFaults(); faults.BandwidthBytes != previous.BandwidthBytes {
			deadline = f.reserveBandwidth(sizeBytes)
		}
	}
}

func (f *Faulty) reserveBandwidth(sizeBytes int) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	bandwidth := f.model.BandwidthBytes
	if limit := f.faults.BandwidthBytes; limit != 0 && (bandwidth == 0 || limit < bandwidth) {
		bandwidth = limit
	}
	if bandwidth == 0 || sizeBytes == 0 {
		return time.Time{}
	}
	return f.device.reserve(&f.bandwidth, time.Now(), time.Duration(float64(sizeBytes)/float64(bandwidth)*float64(time.Second)))
}

// delaySync applies the model and the faults to one sync. It runs before the inner sync, so a
// stalled or failed sync makes nothing durable. file is nil for a directory.
func (f *Faulty) delaySync(path string, file *deviceFile) error {
	for deadline := f.device.scheduleSync(time.Now(), file); ; {
		faults, changed := f.watchFaults()
		switch {
		case faults.FsyncStall || faults.DiskStall:
			<-changed
		case faults.FsyncError:
			return wrapPathError("injected fsync error", path, syscall.EIO)
		case sleepUntil(deadline.Add(faults.FsyncDelay), changed, sleepThread):
			return nil
		}
	}
}

// SyncDirectory implements FS.
func (f *Faulty) SyncDirectory(path string) error {
	if err := f.delaySync(path, nil); err != nil {
		return err
	}
	return f.FS.SyncDirectory(path)
}

// SyncContent implements FS.
func (f *Faulty) SyncContent(directory string, names []string) error {
	if err := f.delaySync(directory, nil); err != nil {
		return err
	}
	return f.FS.SyncContent(directory, names)
}

// Rename implements FS.
func (f *Faulty) Rename(oldPath, newPath string) error {
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	f.device.renameFile(oldPath, newPath)
	return nil
}

// Remove implements FS.
func (f *Faulty) Remove(path string) error {
	var sizeBytes int64
	if f.GetFaults().DiskFull {
		sizeBytes, _ = GetFileSize(f.FS, path) // A directory or a missing file counts as zero.
	}
	if err := f.FS.Remove(path); err != nil {
		return err
	}
	f.device.removeFile(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freedBytes += sizeBytes
	return nil
}

// GetSpace implements FS.
func (f *Faulty) GetSpace(path string) (freeBytes, totalBytes uint64, err error) {
	freeBytes, totalBytes, err = f.FS.GetSpace(path)
	if f.GetFaults().DiskFull {
		freeBytes = 0
	}
	return freeBytes, totalBytes, err
}

// Open implements FS.
func (f *Faulty) Open(path string, flags OpenFlags) (File, error) {
	file, err := f.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	sizeBytes, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	blocks := f.device.openFile(path, sizeBytes)
	return &faultyFile{File: file, disk: f, path: path, blocks: blocks, isDirect: flags&Direct != 0}, nil
}

type faultyFile struct {
	File
	disk          *Faulty
	path          string
	blocks        *deviceFile
	isDirect      bool
	lastWriteTime atomic.Int64 // Nanoseconds in the inner filesystem; zero after a sync.
}

// reserveSpace applies DiskFull to the growth of the file to sizeBytes.
func (f *faultyFile) reserveSpace(sizeBytes int64) error {
	if !f.disk.GetFaults().DiskFull {
		return nil
	}
	currentBytes, err := f.GetSize()
	if err != nil || sizeBytes <= currentBytes {
		return err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if sizeBytes-currentBytes > f.disk.freedBytes {
		return wrapPathError("injected full disk", f.path, syscall.ENOSPC)
	}
	f.disk.freedBytes -= sizeBytes - currentBytes
	return nil
}

func (f *faultyFile) ReadAt(data []byte, offset int64) (count int, err error) {
	schedule := func() time.Time { return f.disk.device.scheduleRead(time.Now(), len(data)) }
	f.disk.runTransfer(len(data), schedule, sleepLikeRead, func() { count, err = f.File.ReadAt(data, offset) })
	return count, err
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if err := f.reserveSpace(offset + int64(len(data))); err != nil {
		return 0, err
	}
	schedule := func() time.Time {
		return f.disk.device.scheduleWrite(time.Now(), f.blocks, offset, len(data), f.isDirect)
	}
	f.disk.runTransfer(len(data), schedule, sleepThread, func() {
		start := time.Now()
		count, err = f.File.WriteAt(data, offset)
		f.lastWriteTime.Store(int64(time.Since(start)))
	})
	return count, err
}

func (f *faultyFile) Allocate(sizeBytes int64) (err error) {
	if err = f.reserveSpace(sizeBytes); err == nil {
		f.disk.runTransfer(0, time.Now, sleepThread, func() { err = f.File.Allocate(sizeBytes) })
	}
	return err
}

func (f *faultyFile) Sync() error {
	writeTime := time.Duration(f.lastWriteTime.Swap(0))
	if err := f.disk.delaySync(f.path, f.blocks); err != nil {
		return err
	}
	start := time.Now()
	err := f.File.Sync()
	elapsed := time.Since(start)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.syncSamples[f.disk.syncCount%syncSampleCount] = writeTime + elapsed
	f.disk.syncCount++
	return err
}
