// Package pacer limits the disk bandwidth of background I/O and cold reads, so that they do not
// delay WAL flushes.
//
// The budget is a rate in bytes per second. It grows while WAL flushes stay near their baseline
// and shrinks while they do not. The priorities that have work divide it by weight, and each has a
// floor. Cold reads also have a limit that follows the longest flushes. While the WAL is idle, only the
// concurrency limits apply.
package pacer

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// Priority is a class of jobs. Jobs of one priority start in FIFO order.
type Priority int

const (
	// Checkpoint is for index flushes, which bound memory and restart time.
	Checkpoint Priority = iota
	// Read is for cold reads and snapshots.
	Read
	// CatchUp is for entries that a lagging follower needs. Its floor follows the WAL's write rate,
	// because it must outrun the new entries.
	CatchUp
	// Maintenance is for merges, compaction and file removal.
	Maintenance
	// OverdueMerge is for key index merges that have fallen behind, which slows every append.
	OverdueMerge
	priorityCount
)

// Rates are in bytes per second.
const (
	minimumRate  = 16e6
	initialRate  = 64e6
	maximumRate  = 512e6
	rateIncrease = 4e6
	rateDecrease = 0.8

	// catchUpFactor is the floor of CatchUp over the WAL's write rate, of which this node leads a third to a half.
	catchUpFactor = 0.8

	adjustInterval = 50 * time.Millisecond
	// delayTarget bounds the mean WAL flush time above the baseline in one adjustInterval.
	delayTarget = 3 * time.Millisecond
	// tailDelayTarget bounds the longest flush of an interval in the same way, but limits only Read, whose
	// CPU time delays a few flushes much more than their mean. A noisy disk leaves Read minimumReadLimit.
	tailDelayTarget  = 4 * time.Millisecond
	minimumReadLimit = 96e6
	// Read runs one job for each readLimitPerJob of that limit, because small reads fill a device's queue at any
	// rate. A further job starts only to keep the floor, as a disk with a long read latency needs.
	readLimitPerJob = 48e6
	// idleTimeout is the time without a flush after which the WAL counts as idle.
	idleTimeout = 100 * time.Millisecond
	// burstTime is how much unused budget a priority keeps. It absorbs late timers.
	burstTime = 2 * time.Millisecond
)

var classLimits = [priorityCount]struct {
	weight, floorRate float64
	concurrency       int
}{
	Checkpoint:   {weight: 2, floorRate: 32e6, concurrency: 4},
	Read:         {weight: 4, floorRate: 24e6, concurrency: 8},
	CatchUp:      {weight: 4, floorRate: 16e6, concurrency: 8},
	Maintenance:  {weight: 1, floorRate: 12e6, concurrency: 2},
	OverdueMerge: {weight: 2, floorRate: 64e6, concurrency: 2},
}

type job struct {
	costBytes  int
	work, done func()
}

func (j job) getTransferTime(rate float64) time.Duration {
	return time.Duration(float64(j.costBytes) / rate * float64(time.Second))
}

type class struct {
	queue        []job
	runningCount int
	nextStart    time.Duration
	floorStart   time.Duration // When the last job's cost has passed at the floor rate.
	timerEnd     time.Duration // Of the earliest pending timer, if that is in the future.
}

// Pacer schedules the background jobs of one disk. All methods run on the loop.
type Pacer struct {
	loop      eventloop.Loop
	classes   [priorityCount]class
	rate      float64
	readLimit float64 // Upper bound of the rate of Read.
	stalls    stallTracker
	busyUntil time.Duration // The WAL is idle from this time on.

	intervalStart      time.Duration
	intervalDelay      time.Duration
	intervalMaxDelay   time.Duration
	intervalFlushCount int
	intervalCostBytes  int
	intervalWriteBytes uint64
	writeRate          float64 // Of the WAL, over about a second.
}

// New returns a Pacer that runs its jobs on loop.
func New(loop eventloop.Loop) *Pacer {
	return &Pacer{loop: loop, rate: initialRate, readLimit: maximumRate}
}

// Go is like eventloop.Loop.Go, but starts work when the budget allows. costBytes estimates the
// bytes that work reads and writes. The caller bounds the number of its jobs.
func (p *Pacer) Go(priority Priority, costBytes int, work, done func()) {
	class := &p.classes[priority]
	class.queue = append(class.queue, job{costBytes, work, done})
	p.startJobs(priority)
}

// IsIdle reports whether the WAL has not flushed recently, so that the budget does not apply.
func (p *Pacer) IsIdle() bool { return p.loop.Now() >= p.busyUntil }

// IsCongested reports whether delayed WAL flushes hold the budget below its initial rate.
func (p *Pacer) IsCongested() bool { return !p.IsIdle() && p.rate < initialRate }

// RecordWrite counts bytes that the WAL has made durable.
func (p *Pacer) RecordWrite(sizeBytes uint64) {
	p.intervalWriteBytes += sizeBytes
	p.stalls.transferredBytes += int(sizeBytes)
}

// RecordFlush adjusts the budget for a WAL flush that took flushTime on a disk whose unloaded
// flushes take baseline.
func (p *Pacer) RecordFlush(flushTime, baseline time.Duration) {
	now := p.loop.Now()
	p.busyUntil = now + idleTimeout + 2*flushTime
	p.stalls.recordFlush(now, flushTime, baseline, p.writeRate)
	p.intervalDelay += flushTime - baseline
	p.intervalMaxDelay = max(p.intervalMaxDelay, flushTime-baseline)
	p.intervalFlushCount++
	elapsed := now - p.intervalStart
	if elapsed < adjustInterval {
		return
	}
	if p.intervalDelay > time.Duration(p.intervalFlushCount)*max(delayTarget, baseline) {
		p.rate = max(p.rate*rateDecrease, minimumRate)
	} else if usedRate := float64(p.intervalCostBytes) / elapsed.Seconds(); p.rate < max(2*usedRate, initialRate) {
		p.rate = min(p.rate+rateIncrease, maximumRate) // A mostly unused budget does not grow.
	}
	if p.intervalMaxDelay > max(tailDelayTarget, 2*baseline) {
		p.readLimit = max(p.readLimit*rateDecrease, minimumReadLimit)
	} else {
		p.readLimit = min(p.readLimit+rateIncrease, maximumRate)
	}
	p.writeRate += (float64(p.intervalWriteBytes)/elapsed.Seconds() - p.writeRate) * min(elapsed.Seconds(), 1)
	p.intervalStart, p.intervalDelay, p.intervalMaxDelay = now, 0, 0
	p.intervalFlushCount, p.intervalCostBytes, p.intervalWriteBytes = 0, 0, 0
}

func (p *Pacer) getClassRate(priority Priority) float64 {
	totalWeight := 0.0
	for other := range priorityCount {
		if class := &p.classes[other]; other == priority || class.runningCount+len(class.queue) > 0 {
			totalWeight += classLimits[other].weight
		}
	}
	rate := max(p.rate*classLimits[priority].weight/totalWeight, classLimits[priority].floorRate)
	switch priority {
	case CatchUp:
		return max(rate, catchUpFactor*p.writeRate)
	case Read:
		return min(rate, p.readLimit)
	default:
		return rate
	}
}

func (p *Pacer) startJobs(priority Priority) {
	class := &p.classes[priority]
	for len(class.queue) > 0 && class.runningCount < classLimits[priority].concurrency {
		now, next := p.loop.Now(), class.queue[0]
		if now < p.busyUntil {
			start := class.nextStart
			if priority == Read && float64(class.runningCount) >= p.readLimit/readLimitPerJob {
				start = max(start, class.floorStart)
			}
			if now < start {
				p.scheduleStart(priority, min(start, p.busyUntil))
				return
			}
			class.nextStart = max(class.nextStart, now-burstTime) + next.getTransferTime(p.getClassRate(priority))
			class.floorStart = now + next.getTransferTime(classLimits[priority].floorRate)
			p.intervalCostBytes += next.costBytes
		}
		class.queue[0] = job{}
		class.queue = class.queue[1:]
		class.runningCount++
		p.loop.Go(next.work, func() {
			class.runningCount--
			p.stalls.transferredBytes += next.costBytes
			next.done()
			p.startJobs(priority)
		})
	}
}

func (p *Pacer) scheduleStart(priority Priority, start time.Duration) {
	class := &p.classes[priority]
	if now := p.loop.Now(); class.timerEnd <= now || start < class.timerEnd {
		class.timerEnd = start
		p.loop.After(start-now, func() { p.startJobs(priority) })
	}
}
