// Package ioscheduler schedules background I/O and cold reads so that they do not delay WAL flushes.
//
// With declared or measured limits, one budget pays for the flushes, then for the jobs, and grants the rest to floods and imports
// (budget.go). The following applies with or without it.
//
// A flush waits for the operations that are in the device's queue, so the I/O scheduler limits those, by a window that
// shrinks while flushes are delayed (window.go). The rate follows from the device's own speed. Work that something
// waits for always keeps one large operation in the queue, so delay of another cause cannot stop it.
//
// A volume that refills a token bucket in slices stalls without any queue. Its limits are measured (calibration.go)
// and kept up to date (capacity.go). While the WAL is idle, the window does not apply. See journal/disk-budget.md.
package ioscheduler

import (
	"cmp"
	"slices"
	"sync"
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

// isComputeBound reports whether a job usually takes a processor for milliseconds, and the disk for less.
func (p Priority) isComputeBound(cost Cost) bool {
	return (p == OverdueMerge || p == Checkpoint || p == Maintenance) && cost.Bytes >= OperationBytes
}

// isPostponable reports whether nothing waits for the work.
func (p Priority) isPostponable() bool { return p >= Sort }

const (
	// OperationBytes is the largest transfer that cloud volumes count as one operation.
	OperationBytes = 256 << 10
	// OperationCostBytes is the transfer size that costs a cloud volume about as much as one more operation.
	OperationCostBytes = 32 << 10
	// minOperationBytes is the size that a smaller operation counts as.
	minOperationBytes = OperationBytes / 4
	// maxJobCount bounds the running jobs of one priority.
	maxJobCount = 8
	// A compute-bound job overlaps the previous one of its priority only after maxComputeTime, when that must be waiting for
	// the disk. Go has no priorities, so the jobs of all shards at once would take every processor from the appends.
	maxComputeTime = 20 * time.Millisecond
	// minReferenceRate replaces a lower write rate of the WAL, in bytes per second.
	minReferenceRate = 32e6
	// loneSortFactor is the rate of a sort over the WAL's, until the next one has begun. It is then hardly a burst.
	loneSortFactor = 1.25
	// lateSortFactor also covers a burst, which the WAL's mean rate follows only after a second.
	lateSortFactor = 3.0
	// While flushes queue, the next job of CatchUp waits for up to maxYieldFactor times the duration of the last one.
	maxYieldFactor = 3
)

// Cost is the I/O of a job, which performs one operation at a time.
type Cost struct{ Bytes, OperationCount int }

// GetSequentialCost returns the cost of transferring sizeBytes in the fewest operations.
func GetSequentialCost(sizeBytes int) Cost {
	return Cost{sizeBytes, (sizeBytes + OperationBytes - 1) / OperationBytes}
}

// getQueuedBytes returns what a running job adds to the device's queue.
func (c Cost) getQueuedBytes() int { return max(c.Bytes/max(c.OperationCount, 1), minOperationBytes) }

// getPacedBytes returns what the rate of a priority pays for.
func (c Cost) getPacedBytes() int { return max(c.Bytes, c.OperationCount*minOperationBytes) }

// Job is the argument of Submit.
type Job struct {
	Cost Cost
	// IsUrgent says that commits wait for the job. It passes the others of its priority, and neither the window nor the budget delays it.
	IsUrgent bool
	// IsRequired says that postponing the job would only cause more work. It keeps up with the WAL whatever the window is, and
	// gets the budget before CatchUp and OverdueMerge, which take all that they can get.
	IsRequired bool
	// IsLate raises the rate of a required job to lateSortFactor times the WAL's.
	IsLate bool
	// Prepare, if set, runs on the loop when the job starts. It takes what the job must not hold while it is queued.
	Prepare    func()
	Work, Done func()

	submitter *Scheduler
}

type class struct {
	queue        []Job
	runningCount int
	queuedBytes  int           // The sum of Cost.getQueuedBytes over the running jobs.
	nextStart    time.Duration // When the class's rate has paid for the jobs that have started.

	computingCount int           // The compute-bound part of runningCount.
	computeStart   time.Duration // Of the last such job.
	yieldEnd       time.Duration // See maxYieldFactor.
}

func (c *class) isRequired() bool { return len(c.queue) > 0 && c.queue[0].IsRequired }

// Scheduler is one event loop's handle of the schedule of a disk. Its methods must be called on that loop. Its
// unexported methods require the mutex.
type Scheduler struct {
	*schedule
	loop eventloop.Loop
}

// schedule is the state that all handles share.
type schedule struct {
	mutex   sync.Mutex // Protects all fields. No function of a Job runs with it.
	classes [priorityCount]class
	window  window
	budget  budget

	capacity    capacity
	calibration calibration

	queuedBytes   int           // Of all classes.
	writeRate     float64       // Of the WAL, in bytes per second over about a second.
	elasticRate   float64       // The part of writeRate that floods and imports cause.
	transferRate  float64       // Likewise, of the WAL and the jobs.
	lastFlush     time.Duration // When it ended.
	busyUntil     time.Duration // The WAL is idle from this time on.
	hasFlushQueue bool          // The last flush was delayed, and the WAL makes most of the transfers.
	timerEnd      time.Duration // Of the earliest pending timer, if that is in the future.
}

// New returns a Scheduler that runs its jobs on loop.
func New(loop eventloop.Loop) *Scheduler {
	s := &Scheduler{loop: loop, schedule: &schedule{window: window{size: 1}}}
	s.setLatencyTarget(diskmonitor.DefaultLatencyTarget)
	return s
}

// ForLoop returns a handle for another loop of the same node, on which the Prepare and Done of its jobs run.
func (s *Scheduler) ForLoop(loop eventloop.Loop) *Scheduler {
	return &Scheduler{schedule: s.schedule, loop: loop}
}

// Go is like eventloop.Loop.Go, but starts work when the disk has room. costBytes estimates the
// bytes that work reads and writes sequentially. The caller bounds the number of its jobs.
func (s *Scheduler) Go(priority Priority, costBytes int, work, done func()) {
	s.Submit(priority, Job{Cost: GetSequentialCost(costBytes), Work: work, Done: done})
}

// Submit is Go with the options of Job.
func (s *Scheduler) Submit(priority Priority, job Job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	job.submitter = s
	queue := &s.classes[priority].queue
	index := len(*queue)
	for job.IsUrgent && index > 0 && !(*queue)[index-1].IsUrgent {
		index--
	}
	*queue = slices.Insert(*queue, index, job)
	s.startJobs()
}

// Charge counts I/O that a job has performed beyond its estimate. Later jobs wait for it.
func (s *Scheduler) Charge(priority Priority, cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.charge(priority, Job{Cost: cost})
}

func (s *Scheduler) charge(priority Priority, job Job) {
	cost, activeCount := job.Cost, s.countActiveClasses()
	if priority == Checkpoint { // It bounds memory, so it does not divide the minimum.
		activeCount = 1
	}
	s.budget.chargeJob(s.loop.Now(), priority, cost, activeCount)
	s.capacity.recordCost(cost)
	if s.isIdle() {
		return
	}
	class, now := &s.classes[priority], s.loop.Now()
	earliest := now - s.window.delayTarget // The unused time that is kept absorbs late timers.
	costTime := s.getCostTime(priority, cost)
	if job.IsRequired {
		factor := loneSortFactor
		if job.IsLate {
			factor = lateSortFactor
		}
		costTime = min(costTime, divideByRate(cost.getPacedBytes(), factor*s.getReferenceRate()))
	}
	class.nextStart = max(class.nextStart, earliest) + costTime
	s.transferRate += float64(cost.Bytes)
}

func divideByRate(amount int, rate float64) time.Duration {
	return time.Duration(float64(amount) / rate * float64(time.Second))
}

// getCostTime returns the time in which the rate of priority pays for cost. It is 0 if only the window limits priority.
func (s *Scheduler) getCostTime(priority Priority, cost Cost) time.Duration {
	if !priority.isProportional() {
		return 0
	}
	// Twice the WAL's rate keeps up with it, and ends a backlog in the time that it took to form.
	rate := min(s.window.size, 1) * 2 * s.getReferenceRate()
	if class := &s.classes[priority]; priority == Sort && class.runningCount+len(class.queue) <= 1 {
		rate = min(rate, loneSortFactor*s.getReferenceRate())
	}
	if !priority.isPostponable() {
		rate = max(rate, s.getReferenceRate())
	} else if priority == Sort { // Floods and imports yield to the delay that it adds, and a skipped run would keep their bytes.
		rate = max(rate, min(s.elasticRate, s.getReferenceRate()))
	}
	return divideByRate(cost.getPacedBytes(), rate)
}

// getReferenceRate returns the bytes per second with which a priority keeps up with the WAL.
func (s *Scheduler) getReferenceRate() float64 { return max(s.writeRate, minReferenceRate) }

// countActiveClasses returns the number of priorities that have jobs, and at least 1.
func (s *Scheduler) countActiveClasses() (count int) {
	for index := range s.classes {
		if class := &s.classes[index]; class.runningCount+len(class.queue) > 0 {
			count++
		}
	}
	return max(count, 1)
}

// getWindowBytes returns the room in the device's queue. Whatever delays the flushes, the device has shown that it
// serves transferRate, and a flush passes the queue twice: for its write and for its sync. A job also counts
// while it waits for a thread and for its loop, so busy processors would otherwise leave the device idle.
func (s *Scheduler) getWindowBytes() float64 {
	deviceBytes := max(s.window.size*OperationBytes, s.transferRate*s.window.delayTarget.Seconds()/flushOperationCount)
	return deviceBytes + s.transferRate*s.window.handoffTime.Seconds()
}

// isBlockedByWindow reports whether the next job of class would exceed both the window and the class's own minimum.
func (s *Scheduler) isBlockedByWindow(class *class) bool {
	if len(class.queue) == 0 || class.runningCount == 0 || s.isIdle() || class.isRequired() {
		return false
	}
	addedBytes := class.queue[0].Cost.getQueuedBytes()
	return class.queuedBytes+addedBytes > OperationBytes && float64(s.queuedBytes+addedBytes) > s.getWindowBytes()
}

// selectPriority returns the priority whose job is next, and when that job may start.
func (s *Scheduler) selectPriority(now time.Duration) (selected Priority, start time.Duration, found bool) {
	s.budget.advance(now)
	for priority := range priorityCount {
		class, account := &s.classes[priority], &s.budget.accounts[priority]
		account.isWaiting, account.isSlowed = false, priority == Sort && len(class.queue) > 0 && !class.isRequired() && s.isCongested()
		if len(class.queue) == 0 || class.runningCount >= maxJobCount {
			continue
		}
		if class.queue[0].IsUrgent {
			return priority, now, true
		}
		if s.isBlockedByWindow(class) {
			continue
		}
		classStart := max(now, min(class.nextStart, s.busyUntil))
		if class.computingCount > 0 && priority.isComputeBound(class.queue[0].Cost) {
			classStart = max(classStart, class.computeStart+maxComputeTime)
		}
		if yieldEnd := min(class.yieldEnd, s.busyUntil); priority == CatchUp && s.hasFlushQueue && yieldEnd > classStart {
			classStart, account.isSlowed = yieldEnd, true // One read at a time is more than a WAL at 80% of the disk leaves.
		}
		if budgetStart := s.budget.getStartTime(priority); budgetStart > classStart {
			classStart, account.isWaiting = budgetStart, true
		}
		if !found || classStart < start || classStart == start && s.hasUsedLess(priority, selected) {
			selected, start, found = priority, classStart, true
		}
	}
	return selected, start, found
}

// hasUsedLess orders two priorities that may start a job, so that they divide the budget, or else the window, equally.
// Maintenance gets only what the others leave of the budget, and its minimum.
func (s *Scheduler) hasUsedLess(first, second Priority) bool {
	if s.classes[first].isRequired() && (second == CatchUp || second == OverdueMerge) {
		return true
	}
	if first == Maintenance && s.capacity.getLimits() != (rates{}) {
		return false
	}
	return cmp.Or(
		cmp.Compare(s.budget.weigh(s.budget.accounts[first].usage), s.budget.weigh(s.budget.accounts[second].usage)),
		cmp.Compare(s.classes[first].queuedBytes, s.classes[second].queuedBytes),
	) < 0
}

func (s *Scheduler) lockAndStartJobs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startJobs()
}

func (s *Scheduler) startJobs() {
	for {
		now := s.loop.Now()
		priority, start, found := s.selectPriority(now)
		if !found {
			return
		}
		if start > now {
			if s.timerEnd <= now || start < s.timerEnd {
				s.timerEnd = start
				s.loop.After(start-now, s.lockAndStartJobs)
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
	computingCount := 0
	if priority.isComputeBound(next.Cost) {
		computingCount, class.computeStart = 1, s.loop.Now()
	}
	class.computingCount += computingCount
	class.queuedBytes += queuedBytes
	s.queuedBytes += queuedBytes
	s.charge(priority, next)
	loop, start := next.submitter.loop, s.loop.Now()
	finish := func() {
		s.mutex.Lock()
		now := loop.Now()
		class.yieldEnd = now + maxYieldFactor*(now-start)
		class.runningCount--
		class.computingCount -= computingCount
		class.queuedBytes -= queuedBytes
		s.queuedBytes -= queuedBytes
		s.mutex.Unlock()
		next.Done()
		next.submitter.lockAndStartJobs()
	}
	switch {
	case next.Prepare == nil:
		loop.Go(next.Work, finish)
	case loop == s.loop:
		s.mutex.Unlock()
		defer s.mutex.Lock()
		next.Prepare()
		loop.Go(next.Work, finish)
	default:
		loop.Post(func() {
			next.Prepare()
			loop.Go(next.Work, finish)
		})
	}
}
