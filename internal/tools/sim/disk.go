package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	dataDirectory    = "/data"
	walDirectory     = dataDirectory + "/wal/"
	diskBytes        = 8 << 30
	diskAccessTime   = 50 * time.Microsecond
	stallPollingTime = 20 * time.Millisecond
)

var errProcessDead = errors.New("the simulated process has ended")

// disk is a machine's filesystem, with its timing and its faults.
type disk struct {
	machine   *machine
	memory    *vfs.Memory
	bandwidth vfs.Throttle
	busyUntil time.Duration // End of the queued transfers.
	// nextReadTime is the earliest start of the next read under settings.diskReadTime.
	nextReadTime time.Duration
	// transferredBytes counts the reads and writes of jobs.
	transferredBytes int

	syncDelay        time.Duration // Added to each sync.
	isSyncStalled    bool
	isReadStalled    bool
	isStalled        bool
	isFull           bool
	failingOperation vfs.Operation // The next such operation fails with EIO; "" for none.
	// crashCountdown, if positive, is the number of modifications before the power fails.
	crashCountdown int

	unsyncedAttempts map[string][]uint64 // IDs of the attempts in unsynced WAL writes, by path.
	syncedCounts     map[string]int      // Number of IDs that syncs have removed from unsyncedAttempts, by path.
}

func (d *disk) setMemory(memory *vfs.Memory) {
	d.memory, d.unsyncedAttempts, d.syncedCounts = memory, map[string][]uint64{}, map[string]int{}
	memory.SetHook(d.delayOperation)
	d.setFreeBytes(diskBytes)
}

// setFreeBytes simulates another program that takes or frees space.
func (d *disk) setFreeBytes(freeBytes int64) {
	d.isFull = freeBytes < diskBytes
	d.memory.SetCapacity(d.memory.GetUsedBytes() + freeBytes)
}

// repairDisk ends the faults that do not change the content.
func (d *disk) repairDisk() {
	d.syncDelay, d.isSyncStalled, d.isStalled, d.failingOperation, d.crashCountdown = 0, false, false, "", 0
	d.isReadStalled = false
	d.setFreeBytes(diskBytes)
}

// losePower drops or tears what is unsynced. Files whose removal is undone cannot overfill a disk.
func (d *disk) losePower() {
	clear(d.machine.runtimeMemory[:])
	d.memory.Crash()
	if freeBytes, _, _ := d.memory.GetSpace(dataDirectory); freeBytes == 0 {
		d.setFreeBytes(0)
	}
}

// hasReserve reports whether the data directory holds space for a restart. A crash can leave a reserve file empty.
func (d *disk) hasReserve() bool {
	return slices.ContainsFunc([]string{"reserve", "trim-reserve", "restart-reserve"}, func(name string) bool {
		return d.memory.GetFileBytes(dataDirectory+"/"+name) > 0
	})
}

// sleep suspends the current job, if there is one, and reports whether its process is still alive.
// Recovery runs outside of jobs, and takes no time.
func (d *disk) sleep(duration time.Duration) bool {
	s := d.machine.simulation
	w := s.jobs.current
	if w == nil {
		return true
	}
	if !w.process.isDead {
		s.after(duration, s.jobs.makeWakeup())
		w.yield(struct{}{})
	}
	return !w.process.isDead
}

// delayOperation is the vfs.Hook. The operation takes effect at the end of its service time.
func (d *disk) delayOperation(operation vfs.Operation, _ string) error {
	s, p := d.machine.simulation, d.machine.process
	isSync := operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory
	serviceTime := max(d.busyUntil-s.now, 0) + s.drawDuration(0, diskAccessTime)
	if isSync {
		serviceTime += s.drawDuration(s.settings.syncTime/2, s.settings.syncTime) + d.syncDelay
	}
	isAlive := d.sleep(serviceTime)
	for isAlive && s.jobs.current != nil && (d.isStalled || isSync && d.isSyncStalled || operation == vfs.OperationRead && d.isReadStalled) {
		isAlive = d.sleep(stallPollingTime)
	}
	switch {
	case !isAlive || p != nil && p.isPowerFailing:
		return errProcessDead
	case p == nil:
		return nil
	case operation == d.failingOperation:
		d.failingOperation, p.hasInjectedError = "", true
		return syscall.EIO
	case operation == vfs.OperationRead || operation == vfs.OperationOpen:
		return nil
	}
	if d.crashCountdown--; d.crashCountdown == 0 {
		s.recordEvent("power loss in a disk operation", d.machine.id)
		p.isPowerFailing = true
		s.after(0, func() { p.crash(true) })
		return errProcessDead
	}
	return nil
}

func (d *disk) queueTransfer(sizeBytes int) {
	s := d.machine.simulation
	if s.jobs.current != nil {
		cost := time.Duration(float64(sizeBytes) / s.settings.diskBandwidth * float64(time.Second))
		d.busyUntil = d.bandwidth.Reserve(s.now, cost, s.settings.diskRefillInterval)
		d.transferredBytes += sizeBytes
	}
}

// waitForReadSlot suspends the current job until settings.diskReadTime admits another read.
func (d *disk) waitForReadSlot() {
	s := d.machine.simulation
	if s.jobs.current != nil && s.settings.diskReadTime > 0 {
		startTime := max(d.nextReadTime, s.now)
		d.nextReadTime = startTime + s.settings.diskReadTime
		d.sleep(startTime - s.now)
	}
}

// diskFS is the vfs.FS that a process uses.
type diskFS struct {
	*vfs.Memory
	disk *disk
}

func (f diskFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := f.Memory.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, disk: f.disk, path: path}, nil
}

// diskFile charges transfers to its disk. In the WAL it also finds each attempt's marker, so the
// durability check does not rely on what a node believes to be synced.
type diskFile struct {
	vfs.File
	disk *disk
	path string
}

func (f *diskFile) ReadAt(data []byte, offset int64) (int, error) {
	f.disk.waitForReadSlot()
	f.disk.queueTransfer(len(data))
	return f.File.ReadAt(data, offset)
}

func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.queueTransfer(len(data))
	count, err := f.File.WriteAt(data, offset)
	if err == nil && strings.HasPrefix(f.path, walDirectory) {
		for _, rest, found := bytes.Cut(data, attemptMarker); found && len(rest) >= 8; _, rest, found = bytes.Cut(rest, attemptMarker) {
			f.disk.unsyncedAttempts[f.path] = append(f.disk.unsyncedAttempts[f.path], binary.LittleEndian.Uint64(rest))
		}
	}
	return count, err
}

func (f *diskFile) Sync() error {
	d := f.disk
	attemptIDs := d.unsyncedAttempts[f.path] // A sync covers only the writes that ended before it began.
	coveredCount := d.syncedCounts[f.path] + len(attemptIDs)
	if err := f.File.Sync(); err != nil {
		return err
	}
	d.machine.simulation.model.recordSynced(d.machine.id, attemptIDs)
	// An overlapping sync may have removed some or all of attemptIDs.
	pending := d.unsyncedAttempts[f.path]
	removedCount := min(max(coveredCount-d.syncedCounts[f.path], 0), len(pending))
	d.unsyncedAttempts[f.path] = pending[removedCount:]
	d.syncedCounts[f.path] += removedCount
	return nil
}
