// Package ioscheduler holds all I/O of a disk to one budget, so that none delays the WAL's flushes.
//
// The budget (budget.go) is the lowest of the declared limits and of a limit that late flushes measure
// (measured_limit.go). Flushes are charged first and do not wait, background jobs and cold reads start while the budget
// has no debt, and the rest is the grant for floods and imports. See journal/disk-budget.md.
package ioscheduler

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/diskmonitor"
)

// Priority is a class of jobs. Jobs of one priority start in FIFO order.
type Priority int

const (
	// SmallRead is for the cold reads of a few records, which should not queue behind large transfers.
	SmallRead Priority = iota
	// Read is for the other cold reads of tenants.
	Read
	// CatchUp is for entries, snapshots and moves, at their source and at their receiver.
	CatchUp
	// OverdueMerge is for merges and compactions that have fallen behind, which slows appends or reads.
	OverdueMerge
	// Checkpoint is for index flushes, which bound memory and restart time.
	Checkpoint
	// Removal is for freeing the blocks of files.
	Removal
	// Sort is for writing recent appends in log order.
	Sort
	// Maintenance is for merges, compaction and erasure.
	Maintenance
	priorityCount
)

// isProportional reports whether the work only has to keep up with the WAL, so that a burst gains nothing.
func (p Priority) isProportional() bool { return p >= Checkpoint }

const (
	// OperationBytes is the largest transfer that cloud volumes count as one operation.
	OperationBytes = 256 << 10
	// OperationCostBytes is the transfer size that costs a cloud volume about as much as one more operation.
	OperationCostBytes = 32 << 10
	// minOperationBytes is the size that a smaller operation counts as.
	minOperationBytes = OperationBytes / 4
	// maxJobCount bounds the running jobs of one priority.
	maxJobCount = 8
	// minReferenceRate replaces a lower write rate of the WAL and a lower measured limit, in bytes per second.
	minReferenceRate = 32e6
	// loneSortFactor is the rate of a sort over the WAL's, until the next one has begun. It is then hardly a burst.
	loneSortFactor = 1.25
)

// Cost is the I/O of a job, which performs one operation at a time.
type Cost struct{ Bytes, OperationCount int }

// GetSequentialCost returns the cost of transferring sizeBytes in the fewest operations.
func GetSequentialCost(sizeBytes int) Cost {
	return Cost{sizeBytes, (sizeBytes + OperationBytes - 1) / OperationBytes}
}

// getQueuedBytes returns what a running job adds to the device's queue.
func (c Cost) getQueuedBytes() int { return max(c.Bytes/max(c.OperationCount, 1), minOperationBytes) }

// Job is the argument of Submit.
type Job struct {
	Cost Cost
	// Prepare, if set, runs on the loop when the job starts. It takes what the job must not hold while it is queued.
	Prepare    func()
	Work, Done func()
}

type class struct {
	queue        []Job
	runningCount int
	queuedBytes  int           // The sum of Cost.getQueuedBytes over the running jobs.
	nextStart    time.Duration // When the class's rate has paid for the jobs that have started.
}

// Scheduler schedules the background jobs of one disk. All methods run on the loop.
type Scheduler struct {
	loop    eventloop.Loop
	classes [priorityCount]class
	budget  budget

	queuedBytes int           // Of all classes.
	lastFlush   time.Duration // When it ended.
	busyUntil   time.Duration // The WAL is idle from this time on.
	timerEnd    time.Duration // Of the earliest pending timer, if that is in the future.
}

// New returns a Scheduler that runs its jobs on loop.
func New(loop eventloop.Loop) *Scheduler {
	s := &Scheduler{loop: loop}
	s.SetLatencyTarget(diskmonitor.DefaultLatencyTarget)
	return s
}

// Go is like eventloop.Loop.Go, but starts work when the disk has room. costBytes estimates the
// bytes that work reads and writes sequentially. The caller bounds the number of its jobs.
func (s *Scheduler) Go(priority Priority, costBytes int, work, done func()) {
	s.Submit(priority, Job{Cost: GetSequentialCost(costBytes), Work: work, Done: done})
}

// Submit is Go with the options of Job.
func (s *Scheduler) Submit(priority Priority, job Job) {
	s.classes[priority].queue = append(s.classes[priority].queue, job)
	s.startJobs()
}

// Charge counts I/O that a job has performed beyond its estimate. Later jobs wait for it.
func (s *Scheduler) Charge(priority Priority, cost Cost) {
	class, now, activeCount := &s.classes[priority], s.loop.Now(), s.countActiveClasses()
	if priority == Checkpoint { // It bounds memory, so it does not divide the minimum.
		activeCount = 1
	}
	s.budget.chargeJob(now, priority, cost, activeCount)
	if priority.isProportional() && !s.IsIdle() {
		sizeBytes := max(cost.Bytes, cost.OperationCount*minOperationBytes)
		class.nextStart = max(class.nextStart, now-s.budget.delayTarget) + convertSeconds(float64(sizeBytes)/s.getProportionalRate(priority))
	}
}

// ChargeUrgent counts I/O that an append waits for, and that therefore is no job.
func (s *Scheduler) ChargeUrgent(cost Cost) { s.budget.chargeUrgent(s.loop.Now(), cost) }

// getProportionalRate returns the bytes per second of a priority that isProportional. Twice the WAL's rate keeps up with
// it, and ends a backlog in the time that it took to form.
func (s *Scheduler) getProportionalRate(priority Priority) float64 {
	referenceRate := max(s.budget.walBytes, minReferenceRate)
	if class := &s.classes[priority]; priority == Sort && class.runningCount+len(class.queue) <= 1 {
		return loneSortFactor * referenceRate
	}
	return 2 * referenceRate
}

// HasJobs reports whether a job of priority is queued or running.
func (s *Scheduler) HasJobs(priority Priority) bool {
	return s.classes[priority].runningCount+len(s.classes[priority].queue) > 0
}

// countActiveClasses returns the number of priorities that have jobs, and at least 1.
func (s *Scheduler) countActiveClasses() (count int) {
	for index := range s.classes {
		if class := &s.classes[index]; class.runningCount+len(class.queue) > 0 {
			count++
		}
	}
	return max(count, 1)
}

// isQueueFull reports whether the next job of class would add more to the device's queue than the device has lately
// served in half the delay target. A flush passes that queue twice. Each class may have one large operation in it.
func (s *Scheduler) isQueueFull(class *class) bool {
	if len(class.queue) == 0 || class.runningCount == 0 || s.IsIdle() {
		return false
	}
	addedBytes, maxBytes := class.queue[0].Cost.getQueuedBytes(), s.budget.getUsage().bytes*s.budget.delayTarget.Seconds()/flushOperationCount
	return class.queuedBytes+addedBytes > OperationBytes && float64(s.queuedBytes+addedBytes) > maxBytes
}

// advanceBudget brings the budget up to now. An idle WAL has no measured limit, since no flush could raise it.
func (s *Scheduler) advanceBudget(now time.Duration) {
	if s.budget.advance(now); s.IsIdle() {
		s.budget.measured.rate = 0
		s.budget.updatePrices()
	}
}

// selectPriority returns the priority whose job is next, and when that job may start.
func (s *Scheduler) selectPriority(now time.Duration) (selected Priority, start time.Duration, found bool) {
	s.advanceBudget(now)
	for priority := range priorityCount {
		class, account := &s.classes[priority], &s.budget.accounts[priority]
		account.isWaiting = false
		if len(class.queue) == 0 || class.runningCount >= maxJobCount || s.isQueueFull(class) {
			continue
		}
		classStart := max(now, min(class.nextStart, s.busyUntil))
		if budgetStart := s.budget.getStartTime(priority); budgetStart > classStart {
			classStart, account.isWaiting = budgetStart, true
		}
		if !found || classStart < start || classStart == start && s.hasUsedLess(priority, selected) {
			selected, start, found = priority, classStart, true
		}
	}
	return selected, start, found
}

// hasUsedLess orders two priorities that may start a job, so that they divide the budget equally.
// Maintenance gets only what the others leave, and its minimum.
func (s *Scheduler) hasUsedLess(first, second Priority) bool {
	return first != Maintenance && s.budget.weigh(s.budget.accounts[first].usage) < s.budget.weigh(s.budget.accounts[second].usage)
}

func (s *Scheduler) startJobs() {
	for now := s.loop.Now(); ; {
		priority, start, found := s.selectPriority(now)
		if !found {
			return
		}
		if start > now {
			if s.timerEnd <= now || start < s.timerEnd {
				s.timerEnd = start
				s.loop.After(start-now, s.startJobs)
			}
			return
		}
		s.startJob(priority)
	}
}

func (s *Scheduler) startJob(priority Priority) {
	class := &s.classes[priority]
	next := class.queue[0]
	class.queue[0] = Job{}
	class.queue = class.queue[1:]
	queuedBytes := next.Cost.getQueuedBytes()
	class.runningCount++
	class.queuedBytes += queuedBytes
	s.queuedBytes += queuedBytes
	s.Charge(priority, next.Cost)
	if next.Prepare != nil {
		next.Prepare()
	}
	s.loop.Go(next.Work, func() {
		class.runningCount--
		class.queuedBytes -= queuedBytes
		s.queuedBytes -= queuedBytes
		next.Done()
		s.startJobs()
	})
}
