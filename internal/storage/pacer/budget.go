package pacer

import "time"

const (
	// delayTargetPercent is budgets.delayTarget as a percentage of the latency target.
	delayTargetPercent = 15
	adjustInterval     = 50 * time.Millisecond
	// An interval above the target multiplies the budgets by rateDecrease, or by as little as half of it for a
	// long delay. Any other adds a fixed step, and
	// the fraction of growthTime that has passed since the last decrease. So a budget approaches the rate
	// that last delayed flushes slowly, and leaves it behind quickly once that rate no longer does.
	rateDecrease = 0.8
	growthTime   = 40 * time.Second
	// A budget grows to at most maxUnusedFactor times its use or its required rate.
	maxUnusedFactor = 4

	// The required rates, per second, are available whatever the delay to the priorities that cannot be postponed.
	requiredByteRate      = 32e6
	requiredOperationRate = 500
	minByteRate           = requiredByteRate / maxUnusedFactor
)

// budget is the allowed rate of one resource, per second.
type budget struct {
	rate, requiredRate, step float64
	limit                    stallLimit
	lastDecrease             time.Duration
	intervalUsage            int
	intervalRate             float64 // In the last interval.
	usedRate                 float64 // Over about a second.
}

func updateMean(mean, sample float64, elapsed time.Duration) float64 {
	return mean + (sample-mean)*min(elapsed.Seconds(), 1)
}

// adjustRate ends an interval of length elapsed, whose delay was delayRatio times the target.
func (b *budget) adjustRate(now, elapsed time.Duration, delayRatio float64) {
	b.intervalRate = float64(b.intervalUsage) / elapsed.Seconds()
	b.usedRate, b.intervalUsage = updateMean(b.usedRate, b.intervalRate, elapsed), 0
	usedRate := max(b.usedRate, b.intervalRate, b.requiredRate)
	if delayRatio > 1 {
		b.lastDecrease = now
		b.rate = max(min(b.rate, 2*usedRate)*rateDecrease/min(delayRatio, 2), b.requiredRate/maxUnusedFactor)
		return
	}
	grownRate := b.step + b.rate*(1+min((now-b.lastDecrease).Seconds()/growthTime.Seconds(), 1-rateDecrease))
	b.rate = min(grownRate, maxUnusedFactor*usedRate)
}

// budgets derives the rates of background I/O from the WAL's flushes.
type budgets struct {
	delayTarget       time.Duration // Bounds the mean WAL flush time above the baseline in one adjustInterval.
	bytes, operations budget
	writeRate         float64       // Of the WAL, in bytes per second over about a second.
	quietBaseline     time.Duration // The WAL's baseline, without a rise that a standing queue has just caused.
	busyUntil         time.Duration // The WAL is idle from this time on.

	intervalStart      time.Duration
	intervalDelay      time.Duration
	intervalMaxDelay   time.Duration
	intervalFlushCount int
	intervalWriteBytes uint64
}

func newBudgets() budgets {
	const stepBytes = requiredByteRate / 16
	return budgets{
		bytes: budget{rate: maxUnusedFactor * requiredByteRate, requiredRate: requiredByteRate, step: stepBytes},
		operations: budget{
			rate: maxUnusedFactor * requiredOperationRate, requiredRate: requiredOperationRate, step: requiredOperationRate / 16,
		},
	}
}

func divideByRate(amount int, rate float64) time.Duration {
	return time.Duration(float64(amount) / rate * float64(time.Second))
}

// getByteRate returns the byte budget, within what the WAL leaves of the disk's limit.
func (b *budgets) getByteRate() float64 {
	if b.bytes.limit.rate == 0 {
		return b.bytes.rate
	}
	return min(b.bytes.rate, max(b.bytes.limit.rate-b.writeRate, minByteRate))
}

// getCostTime returns the time in which the budgets pay for cost.
func (b *budgets) getCostTime(priority Priority, cost Cost) time.Duration {
	byteRate, operationRate := b.getByteRate(), b.operations.rate
	if priority < Sort {
		byteRate, operationRate = max(byteRate, requiredByteRate, b.writeRate/maxUnusedFactor), max(operationRate, requiredOperationRate)
	}
	if priority == Read || priority == CatchUp { // A lagging reader or replica must outrun the writes.
		byteRate = max(byteRate, b.writeRate)
		if !b.bytes.limit.isConfirmed {
			byteRate = max(byteRate, b.bytes.rate)
		}
	}
	return max(divideByRate(cost.Bytes, byteRate), divideByRate(cost.OperationCount, operationRate))
}

// getSortRate returns the limit of Sort, which keeps up with the WAL without being a burst on the disk.
func (b *budgets) getSortRate() float64 { return 2 * max(b.writeRate, requiredByteRate) }

// SetLatencyTarget sets the commit latency of which background jobs may take a part.
func (p *Pacer) SetLatencyTarget(latencyTarget time.Duration) {
	p.delayTarget = latencyTarget * delayTargetPercent / 100
}

// GetJobBytes returns the size for a job of a long sequential transfer: what the WAL writes in delayTarget. A
// flush waits for a whole operation, and each job waits for a turn of the event loop.
func (p *Pacer) GetJobBytes() int {
	const unitBytes = OperationBytes / 4
	return (1 + int(p.writeRate*min(p.delayTarget, adjustInterval).Seconds())/unitBytes) * unitBytes
}

// IsIdle reports whether the WAL has not flushed recently, so that the budgets do not apply.
func (p *Pacer) IsIdle() bool { return p.loop.Now() >= p.busyUntil }

// IsCongested reports whether delayed WAL flushes hold the byte budget below its required rate.
func (p *Pacer) IsCongested() bool { return !p.IsIdle() && p.getByteRate() < requiredByteRate }

// RecordWrite counts bytes that the WAL has made durable.
func (p *Pacer) RecordWrite(sizeBytes uint64) {
	p.intervalWriteBytes += sizeBytes
	p.bytes.limit.usage += int(sizeBytes)
}

// RecordFlush adjusts the budgets for a WAL flush that took flushTime on a disk whose unloaded
// flushes take baseline.
func (p *Pacer) RecordFlush(flushTime, baseline time.Duration) {
	now := p.loop.Now()
	p.busyUntil = now + 2*(adjustInterval+flushTime)
	if p.quietBaseline == 0 || baseline < p.quietBaseline {
		p.quietBaseline = baseline
	}
	delay, target := flushTime-p.quietBaseline, max(p.delayTarget, p.quietBaseline)
	p.operations.limit.usage += operationsPerFlush
	p.operations.limit.recordFlush(now, delay, target, operationsPerFlush/maxFlushInterval.Seconds())
	// Imports and floods keep the delay near the target, so that is no stall.
	p.bytes.limit.recordFlush(now, delay, 2*target, p.writeRate+minByteRate)
	p.intervalDelay += delay
	p.intervalMaxDelay = max(p.intervalMaxDelay, delay)
	p.intervalFlushCount++
	elapsed := now - p.intervalStart
	if elapsed < adjustInterval {
		return
	}
	meanDelay := float64(p.intervalDelay) / float64(p.intervalFlushCount)
	// An empty token bucket of operations delays one flush of many, but every record that arrives during it.
	stallDelay := float64(p.intervalMaxDelay) * min(float64(p.intervalMaxDelay)/float64(elapsed), 1) / 2
	p.bytes.adjustRate(now, elapsed, meanDelay/float64(target))
	p.operations.adjustRate(now, elapsed, max(meanDelay, stallDelay)/float64(target))
	p.quietBaseline += time.Duration(float64(baseline-p.quietBaseline) * min(float64(elapsed)/float64(growthTime), 1))
	p.writeRate = updateMean(p.writeRate, float64(p.intervalWriteBytes)/elapsed.Seconds(), elapsed)
	p.intervalStart, p.intervalDelay, p.intervalMaxDelay, p.intervalFlushCount, p.intervalWriteBytes = now, 0, 0, 0, 0
}
