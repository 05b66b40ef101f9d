package vfs

import (
	"sync"
	"time"
)

const (
	// maxOperationBytes is the largest transfer that counts as one operation, as on common cloud volumes.
	maxOperationBytes = 256 << 10
	// journalOperationCount is the number of writes with which a filesystem records a file's new blocks at a sync.
	journalOperationCount = 3
	// operationBurst is the size of the token bucket, as a time at the modelled rate.
	operationBurst = 100 * time.Millisecond
)

// DeviceUsage counts the work of a modelled device. The model has no page cache for reads.
type DeviceUsage struct {
	ReadBytes, WrittenBytes                 uint64
	ReadOperationCount, WriteOperationCount uint64
	FlushCount                              uint64
}

// device counts operations, and schedules them under DiskModel.OperationsPerSecond. Its methods take the
// current time and return a deadline, so it never sleeps. It is safe for concurrent use.
type device struct {
	model     DiskModel
	startTime time.Time // The origin of the refill intervals.

	mutex          sync.Mutex
	usage          DeviceUsage
	bucketFullTime time.Time // When the token bucket will have refilled, without DiskModel.RefillInterval.
	operations     Throttle  // With DiskModel.RefillInterval.
	flushStartTime time.Time // Of the last flush that was scheduled.
	files          map[string]*deviceFile
}

// deviceFile is the state of one file's blocks. device.mutex protects it.
type deviceFile struct {
	writtenEndOffset  int64 // The blocks from here on have never been written, even if they are allocated.
	hasNewBlocks      bool  // Since the last sync.
	bufferedEndOffset int64 // The end of the last buffered write since the last sync, or 0.
}

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

func (d *device) getUsage() DeviceUsage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usage
}

// openFile returns the state of the file at path. A file that an earlier process created counts as written.
func (d *device) openFile(path string, sizeBytes int64) *deviceFile {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[path] == nil || sizeBytes == 0 {
		d.files[path] = &deviceFile{writtenEndOffset: sizeBytes}
	}
	return d.files[path]
}

func (d *device) renameFile(oldPath, newPath string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[newPath] = d.files[oldPath]
	delete(d.files, oldPath)
}

func (d *device) removeFile(path string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.files, path)
}

// takeTokensLocked returns when the bucket has had operationCount tokens. Callers are served in FIFO order.
func (d *device) takeTokensLocked(now time.Time, operationCount int64) time.Time {
	if d.model.OperationsPerSecond == 0 || operationCount == 0 {
		return now
	}
	cost := time.Duration(operationCount) * time.Second / time.Duration(d.model.OperationsPerSecond)
	if d.model.RefillInterval > 0 {
		return d.reserve(&d.operations, now, cost)
	}
	d.bucketFullTime = getLaterTime(d.bucketFullTime, now).Add(cost)
	return getLaterTime(d.bucketFullTime.Add(-operationBurst), now)
}

func (d *device) reserve(throttle *Throttle, now time.Time, cost time.Duration) time.Time {
	return d.startTime.Add(throttle.Reserve(now.Sub(d.startTime), cost, d.model.RefillInterval))
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// scheduleRead returns the earliest end of a read.
func (d *device) scheduleRead(now time.Time, sizeBytes int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	operationCount := divideRoundingUp(int64(sizeBytes), maxOperationBytes)
	d.usage.ReadBytes += uint64(sizeBytes)
	d.usage.ReadOperationCount += uint64(operationCount)
	return d.takeTokensLocked(now, operationCount)
}

// scheduleWrite returns the earliest end of a write. Consecutive buffered writes share operations, as in writeback.
func (d *device) scheduleWrite(now time.Time, file *deviceFile, offset int64, sizeBytes int, isDirect bool) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	endOffset := offset + int64(sizeBytes)
	operationCount := divideRoundingUp(int64(sizeBytes), maxOperationBytes)
	if !isDirect {
		if offset == file.bufferedEndOffset {
			operationCount = divideRoundingUp(endOffset, maxOperationBytes) - divideRoundingUp(offset, maxOperationBytes)
		}
		file.bufferedEndOffset = endOffset
	}
	if endOffset > file.writtenEndOffset {
		file.writtenEndOffset, file.hasNewBlocks = endOffset, true
	}
	d.usage.WrittenBytes += uint64(sizeBytes)
	d.usage.WriteOperationCount += uint64(operationCount)
	return d.takeTokensLocked(now, operationCount)
}

// scheduleSync returns the end of a sync of file, or of a directory if file is nil. With a limit on operations,
// the device runs one cache flush at a time, and the syncs that arrive before a flush starts share it.
func (d *device) scheduleSync(now time.Time, file *deviceFile) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	readyTime := now
	if file == nil || file.hasNewBlocks {
		d.usage.WriteOperationCount += journalOperationCount
		readyTime = d.takeTokensLocked(now, journalOperationCount)
	}
	if file != nil {
		file.hasNewBlocks, file.bufferedEndOffset = false, 0
	}
	if d.model.OperationsPerSecond == 0 {
		d.usage.FlushCount++
		return now.Add(d.model.FsyncLatency)
	}
	if !d.flushStartTime.After(readyTime) {
		d.usage.FlushCount++
		d.flushStartTime = getLaterTime(d.takeTokensLocked(now, 1), d.flushStartTime.Add(d.model.FsyncLatency))
	}
	return d.flushStartTime.Add(d.model.FsyncLatency)
}
