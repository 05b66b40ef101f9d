package daemon

import (
	"syscall"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
)

// rusageBlockBytes is the unit of Rusage.Inblock and Rusage.Oublock.
const rusageBlockBytes = 512

// processMemory implements server.ProcessMemory.
type processMemory struct {
	memorylimit.Plan
	transport *transport.TCP
}

func (m processMemory) MeasurePeerSockets() int { return m.transport.MeasureSocketBytes() }

func (d *daemon) getProcessReport() *fairlogv1.ProcessReport {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	report := &fairlogv1.ProcessReport{
		CpuSeconds:     time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		PeakRssBytes:   getPeakRSSBytes(&usage),
		DiskWriteBytes: uint64(usage.Oublock) * rusageBlockBytes,
		DiskReadBytes:  uint64(usage.Inblock) * rusageBlockBytes,
	}
	pauses := d.loop.GetPauseStats()
	report.ShardCount, report.ShardPauseCount = uint32(len(d.runners)), uint64(pauses.Count)
	report.ShardPauseWaitSeconds, report.ShardPauseSeconds = pauses.WaitTime.Seconds(), pauses.PausedTime.Seconds()
	if d.faulty != nil {
		disk := d.faulty.GetUsage()
		report.DiskWriteBytes, report.DiskWriteOperationCount = disk.WrittenBytes, disk.WriteOperationCount
		report.DiskReadBytes, report.DiskReadOperationCount = disk.ReadBytes, disk.ReadOperationCount
		report.DiskFlushCount = disk.FlushCount
		report.UninjectedFsyncP99Ms = float64(d.faulty.GetUninjectedFsyncP99()) / float64(time.Millisecond)
	}
	return report
}
