package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

const sampleTimeout = 900 * time.Millisecond

// nodeUsage accumulates a node's process counters across its restarts, from its first sample.
type nodeUsage struct {
	figures         report.Node
	disk            report.DiskUsage
	last            *fairlogv1.ProcessReport
	lastReceiveTime time.Time
	earlierFsyncP99 report.Milliseconds // The highest of the processes before the last.
	ledTerms        map[uint32]uint64   // By group: the last term in which the node was seen as its leader.
}

// countLeaderChanges counts the leaderships that no earlier report had. It misses one that begins and ends between two.
func (u *nodeUsage) countLeaderChanges(replicas []*fairlogv1.ReplicaReport) {
	isFirst := u.ledTerms == nil
	if isFirst {
		u.ledTerms = map[uint32]uint64{}
	}
	for _, replica := range replicas {
		if replica.GetRole() == "leader" && replica.GetTerm() > u.ledTerms[replica.GetGroupId()] {
			if u.ledTerms[replica.GetGroupId()] = replica.GetTerm(); !isFirst {
				u.figures.LeaderChangeCount++
			}
		}
	}
}

// addSample accounts for a report whose request was sent at sendTime. CPU time that falls shows a restart.
func (u *nodeUsage) addSample(process *fairlogv1.ProcessReport, sendTime time.Time) {
	last := u.last
	hasLessCPU := process.GetCpuSeconds() < last.GetCpuSeconds()
	switch {
	case last == nil:
		last = process
	case sendTime.Before(u.lastReceiveTime) && (hasLessCPU || process.GetDiskWriteBytes() < last.GetDiskWriteBytes()):
		return // The two requests overlapped, so this may be the older report.
	case hasLessCPU:
		last = nil
		u.figures.RestartCount++
	}
	u.figures.CPUSeconds += process.GetCpuSeconds() - last.GetCpuSeconds()
	if process.GetDiskWriteBytes() < last.GetDiskWriteBytes() { // A node that re-executes itself keeps its CPU time only.
		last = nil
	}
	u.disk.AddDifference(getDiskUsage(last), getDiskUsage(process))
	u.figures.DiskWriteBytes = u.disk.WriteBytes
	u.figures.PeakRSSBytes = max(u.figures.PeakRSSBytes, process.GetPeakRssBytes())
	if last == nil {
		u.earlierFsyncP99 = u.figures.UninjectedFsyncP99
	}
	u.figures.UninjectedFsyncP99 = max(u.earlierFsyncP99, report.Milliseconds(process.GetUninjectedFsyncP99Ms()))
	u.last, u.lastReceiveTime = process, time.Now()
}

func getDiskUsage(process *fairlogv1.ProcessReport) report.DiskUsage {
	return report.DiskUsage{
		WriteBytes: process.GetDiskWriteBytes(), WriteOperationCount: process.GetDiskWriteOperationCount(),
		ReadBytes: process.GetDiskReadBytes(), ReadOperationCount: process.GetDiskReadOperationCount(),
		FlushCount: process.GetDiskFlushCount(),
	}
}

// monitor samples the nodes and the generator's own CPU time.
type monitor struct {
	benchRun *run

	mutex  sync.Mutex
	usages map[*node]*nodeUsage
}

// newMonitor returns a monitor of every node for shard 0, and of none for the other shards.
func newMonitor(r *run) *monitor {
	m := &monitor{benchRun: r, usages: map[*node]*nodeUsage{}}
	for _, n := range m.getNodes() {
		m.usages[n] = &nodeUsage{figures: report.Node{ID: n.id, Zone: n.zone}}
	}
	return m
}

func (m *monitor) getNodes() []*node {
	if m.benchRun.options.ShardIndex != 0 {
		return nil
	}
	return m.benchRun.cluster.nodes
}

// sampleNode returns nil if the node does not answer within timeout.
func (m *monitor) sampleNode(ctx context.Context, n *node, timeout time.Duration) *fairlogv1.NodeReport {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sendTime := time.Now()
	nodeReport, err := n.service.GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	if err != nil || nodeReport.GetProcess() == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usages[n].addSample(nodeReport.GetProcess(), sendTime)
	m.usages[n].countLeaderChanges(nodeReport.GetReplicas())
	return nodeReport
}

// sampleNodes returns the result of sampleNode for each node, in order.
func (m *monitor) sampleNodes(ctx context.Context, timeout time.Duration) []*fairlogv1.NodeReport {
	reports := make([]*fairlogv1.NodeReport, len(m.getNodes()))
	var samples sync.WaitGroup
	for index, n := range m.getNodes() {
		samples.Go(func() { reports[index] = m.sampleNode(ctx, n, timeout) })
	}
	samples.Wait()
	return reports
}

// run records the timeline and the usage of the scored window, and returns when the load ends.
func (m *monitor) run(ctx context.Context) {
	r := m.benchRun
	var timeline sync.WaitGroup
	defer timeline.Wait()
	timeline.Go(func() {
		previousStealTime, _ := ReadStealTime() // An error repeats below.
		for second := 1; time.Duration(second)*time.Second <= r.workload.Duration; second++ {
			if !r.clock.sleepUntil(ctx, time.Duration(second)*time.Second) {
				return
			}
			if stealTime, err := ReadStealTime(); err == nil {
				r.measurement.StealPercents = append(r.measurement.StealPercents, float64((stealTime-previousStealTime).Milliseconds())/10)
				previousStealTime = stealTime
			}
			m.extendTimeline(second-1, m.sampleNodes(ctx, sampleTimeout))
		}
	})
	first := m.readCountersAt(ctx, r.workload.Warmup)
	last := m.readCountersAt(ctx, r.workload.Duration)
	r.measurement.GeneratorCPUSeconds = last.generatorCPUSeconds - first.generatorCPUSeconds
	if first.device != nil && last.device != nil {
		r.measurement.DeviceUsage = new(report.DiskUsage)
		r.measurement.DeviceUsage.AddDifference(*first.device, *last.device)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for n, usage := range m.usages {
		usage.figures.ScoredCPUSeconds = last.nodes[n].figures.CPUSeconds - first.nodes[n].figures.CPUSeconds
		usage.figures.ScoredDiskWriteBytes = last.nodes[n].disk.WriteBytes - first.nodes[n].disk.WriteBytes
		r.measurement.IssuedDiskUsage.AddDifference(first.nodes[n].disk, last.nodes[n].disk)
	}
}

// counters is one reading of the cumulative figures.
type counters struct {
	generatorCPUSeconds float64
	device              *report.DiskUsage // nil unless the nodes are local and their data is on a block device.
	nodes               map[*node]nodeUsage
}

func (m *monitor) readCountersAt(ctx context.Context, instant time.Duration) counters {
	m.benchRun.clock.sleepUntil(ctx, instant)
	result := counters{generatorCPUSeconds: getOwnCPUSeconds(), nodes: map[*node]nodeUsage{}}
	if local := m.benchRun.cluster.local; local != nil {
		if usage, err := readDeviceUsage(local.GetDirectory()); err == nil {
			result.device = &usage
		}
	}
	m.sampleNodes(ctx, sampleTimeout)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for n, usage := range m.usages {
		result.nodes[n] = *usage
	}
	return result
}

func (m *monitor) extendTimeline(second int, reports []*fairlogv1.NodeReport) {
	pids := map[uint32]int{}
	if local := m.benchRun.cluster.local; local != nil {
		for _, n := range local.GetDescription().Nodes {
			pids[n.ID] = n.PID
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, n := range m.getNodes() {
		if reports[index] == nil {
			continue
		}
		figures := &m.usages[n].figures
		sample := report.NodeSecond{
			Second:          second,
			RSSBytes:        reports[index].GetProcess().GetPeakRssBytes(),
			DiskUsedBytes:   reports[index].GetDisk().GetUsedBytes(),
			CPUSeconds:      figures.CPUSeconds,
			IssuedDiskUsage: m.usages[n].disk,
		}
		if rssBytes, err := readRSSBytes(pids[n.id]); err == nil {
			sample.RSSBytes = rssBytes
		}
		for _, replica := range reports[index].GetReplicas() {
			if replica.GetRole() == "leader" {
				sample.LeaderCount++
			}
		}
		figures.Timeline = append(figures.Timeline, sample)
	}
}

// finish takes the last sample. For an external cluster, it also checks that no node exited by itself.
func (m *monitor) finish(ctx context.Context) {
	r := m.benchRun
	timeout := sampleTimeout
	isExitChecked := r.cluster.local == nil && !r.options.ExternalFaults
	if isExitChecked {
		timeout = requestTimeout
	}
	for index, nodeReport := range m.sampleNodes(ctx, timeout) {
		figures := m.usages[m.getNodes()[index]].figures
		r.measurement.Nodes = append(r.measurement.Nodes, figures)
		if isExitChecked && (nodeReport == nil || figures.RestartCount > 0) {
			r.failures.addf("node %d restarted or is down; if that was intended, pass --external-faults", figures.ID)
		}
	}
}

// readRSSBytes returns the current resident memory of a process. It fails without Linux's /proc.
func readRSSBytes(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return uint64(stat.ResidentMemory()), err
}

// ReadStealTime returns the mean steal time of this machine's processors since its boot. It fails without Linux's /proc.
func ReadStealTime() (time.Duration, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := filesystem.Stat()
	return time.Duration(stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1)) * float64(time.Second)), err
}

func getOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
