// Package pacer limits the bytes and operations of background I/O and cold reads, so that they do not
// delay WAL flushes.
//
// Each of the two resources has a budget, which grows while WAL flushes stay near their baseline and
// shrinks while they do not. A job takes the time of the budget that it uses more of, and the priorities
// share that time by fair queuing. While the WAL is idle, only maxJobCount applies.
package pacer

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/diskmonitor"
)

// Priority is a class of jobs. Jobs of one priority start in FIFO order.
type Priority int

const (
	// Checkpoint is for index flushes, which bound memory and restart time.
	Checkpoint Priority = iota
	// Read is for the cold reads of tenants.
	Read
	// CatchUp is for entries, snapshots and moves, at their source and at their receiver.
	CatchUp
	// Removal is for freeing the blocks of files.
	Removal
	// OverdueMerge is for merges and compactions that have fallen behind, which slows appends or reads.
	OverdueMerge
	// Sort is for writing recent appends in log order. It and the priorities after it can be postponed.
	Sort
	// Maintenance is for merges, compaction and erasure.
	Maintenance
	priorityCount
)

const (
	// OperationBytes is the largest transfer that cloud volumes count as one operation.
	OperationBytes = 256 << 10
	// maxJobCount bounds the running jobs of one priority.
	maxJobCount = 8
	// maintenanceDivisor is the share of any other priority over that of Maintenance.
	maintenanceDivisor = 4
)

// Cost is the I/O of a job, which performs one operation at a time.
type Cost struct{ Bytes, OperationCount int }

// GetSequentialCost returns the cost of transferring sizeBytes in the fewest operations.
func GetSequentialCost(sizeBytes int) Cost {
	return Cost{sizeBytes, (sizeBytes + OperationBytes - 1) / OperationBytes}
}

// Job is the argument of Submit.
type Job struct {
	Cost Cost
	// IsUrgent starts a small job at once, ahead of the queued jobs, while such jobs take under half of the budgets.
	IsUrgent bool
	// Prepare, if set, runs on the loop when the job starts. It takes what the job must not hold while it is queued.
	Prepare    func()
	Work, Done func()
}

type class struct {
	queue        []Job
	runningCount int
	virtualTime  time.Duration // The weighted budget time that its jobs have taken.
	nextStart    time.Duration // Used only by Sort.
}

// Pacer schedules the background jobs of one disk. All methods run on the loop.
type Pacer struct {
	loop    eventloop.Loop
	classes [priorityCount]class
	budgets

	virtualTime time.Duration // Of the job that started last.
	nextStart   time.Duration // When the budgets have paid for the jobs that have started.
	queuedTime  time.Duration // The budget time of one operation of each running job, which a flush can wait for.
	timerEnd    time.Duration // Of the earliest pending timer, if that is in the future.

	nextUrgentStart time.Duration // When half of the budgets have paid for the urgent jobs.
}

// New returns a Pacer that runs its jobs on loop.
func New(loop eventloop.Loop) *Pacer {
	p := &Pacer{loop: loop, budgets: newBudgets()}
	p.SetLatencyTarget(diskmonitor.DefaultLatencyTarget)
	return p
}

// Go is like eventloop.Loop.Go, but starts work when the budgets allow. costBytes estimates the
// bytes that work reads and writes sequentially. The caller bounds the number of its jobs.
func (p *Pacer) Go(priority Priority, costBytes int, work, done func()) {
	p.GoWithCost(priority, GetSequentialCost(costBytes), work, done)
}

// GoWithCost is Go for work whose I/O is not sequential.
func (p *Pacer) GoWithCost(priority Priority, cost Cost, work, done func()) {
	p.Submit(priority, Job{Cost: cost, Work: work, Done: done})
}

// Submit is GoWithCost with the options of Job.
func (p *Pacer) Submit(priority Priority, job Job) {
	class, now := &p.classes[priority], p.loop.Now()
	hasAllowance := p.nextUrgentStart <= now+adjustInterval && class.runningCount < 2*maxJobCount
	if job.IsUrgent && job.Cost.Bytes <= OperationBytes && hasAllowance {
		p.nextUrgentStart = max(p.nextUrgentStart, now) + 2*p.getCostTime(priority, job.Cost)
		p.runJob(priority, job)
		return
	}
	class.queue = append(class.queue, job)
	p.startJobs()
}

// Charge counts I/O that a job has performed beyond its estimate. Later jobs wait for it.
func (p *Pacer) Charge(priority Priority, cost Cost) {
	if p.IsIdle() {
		return
	}
	class, costTime := &p.classes[priority], p.getCostTime(priority, cost)
	earliest := p.loop.Now() - p.delayTarget // The unused budget that is kept absorbs late timers.
	p.nextStart = max(p.nextStart, earliest) + costTime
	if priority == Sort {
		class.nextStart = max(class.nextStart, earliest) + divideByRate(cost.Bytes, p.getSortRate())
	}
	if priority == Maintenance {
		costTime *= maintenanceDivisor
	}
	class.virtualTime = max(class.virtualTime, p.virtualTime) + costTime
	p.bytes.intervalUsage += cost.Bytes
	p.operations.intervalUsage += cost.OperationCount
	p.bytes.limit.usage += cost.Bytes
	p.operations.limit.usage += cost.OperationCount
}

// selectPriority returns the priority whose job is next, and when that job may start.
func (p *Pacer) selectPriority(now time.Duration) (selected Priority, start time.Duration, found bool) {
	isIdle := now >= p.busyUntil
	for priority := range priorityCount {
		class := &p.classes[priority]
		isDeviceQueueFull := !isIdle && class.runningCount > 0 && p.queuedTime >= p.delayTarget/2
		if len(class.queue) == 0 || class.runningCount >= maxJobCount || isDeviceQueueFull {
			continue
		}
		classStart := max(now, min(max(p.nextStart, class.nextStart), p.busyUntil))
		if !found || classStart < start || classStart == start && class.virtualTime < p.classes[selected].virtualTime {
			selected, start, found = priority, classStart, true
		}
	}
	return selected, start, found
}

func (p *Pacer) startJobs() {
	for now := p.loop.Now(); ; {
		priority, start, found := p.selectPriority(now)
		if !found {
			return
		}
		if start > now {
			if p.timerEnd <= now || start < p.timerEnd {
				p.timerEnd = start
				p.loop.After(start-now, p.startJobs)
			}
			return
		}
		p.startJob(priority)
	}
}

func (p *Pacer) startJob(priority Priority) {
	class := &p.classes[priority]
	next := class.queue[0]
	class.queue[0] = Job{}
	class.queue = class.queue[1:]
	p.virtualTime = max(p.virtualTime, class.virtualTime)
	p.runJob(priority, next)
}

func (p *Pacer) runJob(priority Priority, next Job) {
	class := &p.classes[priority]
	class.runningCount++
	p.Charge(priority, next.Cost)
	operationTime := p.getCostTime(priority, next.Cost) / time.Duration(max(next.Cost.OperationCount, 1))
	p.queuedTime += operationTime
	if next.Prepare != nil {
		next.Prepare()
	}
	p.loop.Go(next.Work, func() {
		class.runningCount--
		p.queuedTime -= operationTime
		next.Done()
		p.startJobs()
	})
}
