package ioscheduler

import (
	"math"
	"time"
)

const (
	// utilization is the part of a disk's limits that the budget has. The rest absorbs bursts and errors of the costs.
	utilization = 0.85
	// minShare is the part of the budget that elastic work always has, and that the background priorities have together.
	minShare = 1.0 / 16
	// Beside a WAL that leaves less, CatchUp gets up to maxCatchUpShare of the budget, as far as the disk stays below catchUpUtilization.
	maxCatchUpShare    = 0.2
	catchUpUtilization = 0.95
	// flushShare is the part of the operations that WAL flushes keep while other work needs them.
	flushShare = 2.0 / 3
	// averagingTime is the time constant of the usage. It equals that of the rates in admission.Demand.
	averagingTime = 500 * time.Millisecond

	// A flush is a write and a cache flush. On new blocks, the filesystem also writes its journal and the extent.
	flushOperationCount         = 2
	newBlockFlushOperationCount = 5
)

// Limits are what a volume is provisioned for. A field that is 0 is unknown.
type Limits struct{ BytesPerSecond, OperationsPerSecond uint64 }

// load is an amount of I/O, or an amount per second.
type load struct{ bytes, operations float64 }

func (c Cost) getLoad() load { return load{float64(c.Bytes), float64(c.OperationCount)} }

// getTransferLoad returns the load of adding sizeBytes to writes that take place anyway.
func getTransferLoad(sizeBytes float64) load { return load{sizeBytes, sizeBytes / OperationBytes} }

func (l load) add(other load) load {
	return load{l.bytes + other.bytes, l.operations + other.operations}
}

func (l load) scale(factor float64) load { return load{l.bytes * factor, l.operations * factor} }

const (
	byteResource = iota
	operationResource
	resourceCount
)

// resource is one limit of the disk, as a token bucket that can go into debt.
type resource struct {
	price     load          // The seconds of budget that a byte and an operation take. Zero if the limit is unknown.
	paidUntil time.Duration // The budget up to this instant is spent.
}

// weigh returns the seconds of budget that an amount takes, or the part of the budget that a rate takes.
func (r *resource) weigh(l load) float64 {
	return l.bytes*r.price.bytes + l.operations*r.price.operations
}

// account is the recent demand of one priority.
type account struct {
	usage     load
	isWaiting bool // Its next job waits for the budget.
	// isSlowed is set while the window slows its jobs. That counts as waiting, or floods would take its part.
	isSlowed bool
	// waitFractions are the parts of the time in which it has waited for each resource.
	waitFractions [resourceCount]float64
	// minSharePaidUntil is when the priority's part of minShare has paid for its jobs.
	minSharePaidUntil time.Duration
}

// budget divides a disk's limits. WAL flushes are charged without waiting, jobs start while no resource is in debt,
// and the grant is what both leave to the leaders' elastic work. It has no I/O and no clock.
type budget struct {
	resources [resourceCount]resource
	burstTime time.Duration // The unused budget that is kept, which absorbs late timers.

	updatedAt       time.Duration
	accounts        [priorityCount]account
	walBytes        float64 // Per second.
	flushOperations float64 // Per second, without those that follow from walBytes.
	urgentUsage     load

	// walArrivalRate is walBytes as of lastFlushStart, with each flush spread over the time since its predecessor.
	// So a stall neither lowers nor raises it.
	walArrivalRate float64
	lastFlushStart time.Duration
}

func (b *budget) setLimits(limits rates) {
	getPrice := func(limit float64) float64 {
		if limit == 0 {
			return 0
		}
		return 1 / (utilization * limit)
	}
	b.resources[byteResource].price = load{bytes: getPrice(limits[byteResource])}
	b.resources[operationResource].price = load{operations: getPrice(limits[operationResource])}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// advance brings the averages up to now.
func (b *budget) advance(now time.Duration) {
	if now <= b.updatedAt {
		return
	}
	decay := math.Exp(-float64(now-b.updatedAt) / float64(averagingTime))
	b.walBytes, b.flushOperations = decay*b.walBytes, decay*b.flushOperations
	b.urgentUsage = b.urgentUsage.scale(decay)
	for priority := range b.accounts {
		a := &b.accounts[priority]
		a.usage = a.usage.scale(decay)
		for index, r := range b.resources {
			if a.waitFractions[index] *= decay; a.isSlowed || a.isWaiting && r.paidUntil > b.updatedAt {
				a.waitFractions[index] += 1 - decay
			}
		}
	}
	b.updatedAt = now
}

// charge spends amount. A debt is bounded, so that jobs resume soon after an overload of the WAL.
func (b *budget) charge(now time.Duration, amount load) {
	b.advance(now)
	for index := range b.resources {
		r := &b.resources[index]
		r.paidUntil = min(max(r.paidUntil, now-b.burstTime), now+averagingTime) + convertSeconds(r.weigh(amount))
	}
}

// chargeFlush spends a WAL flush of sizeBytes, and returns the least time until the start of the next one.
func (b *budget) chargeFlush(now time.Duration, sizeBytes int, operationCount float64) (interval time.Duration) {
	b.charge(now, getTransferLoad(float64(sizeBytes)).add(load{operations: operationCount}))
	b.walBytes += float64(sizeBytes) / averagingTime.Seconds()
	b.flushOperations += operationCount / averagingTime.Seconds()
	elapsed := max(now-b.lastFlushStart, 1).Seconds()
	b.walArrivalRate += (b.walArrivalRate - float64(sizeBytes)/elapsed) * math.Expm1(-elapsed/averagingTime.Seconds())
	b.lastFlushStart = now
	// Flushes leave room for the other operations to grow, but never wait for longer than they must on new blocks.
	price := b.resources[operationResource].price.operations
	otherShare := price * (b.getUsage().operations - b.flushOperations)
	return convertSeconds(price * min(operationCount/max(utilization-otherShare, minShare), newBlockFlushOperationCount/flushShare))
}

func (b *budget) chargeUrgent(now time.Duration, cost Cost) {
	b.charge(now, cost.getLoad())
	b.urgentUsage = b.urgentUsage.add(cost.getLoad().scale(1 / averagingTime.Seconds()))
}

// chargeJob spends cost for one of activeCount priorities that have jobs.
func (b *budget) chargeJob(now time.Duration, priority Priority, cost Cost, activeCount int) {
	b.charge(now, cost.getLoad())
	a := &b.accounts[priority]
	a.usage = a.usage.add(cost.getLoad().scale(1 / averagingTime.Seconds()))
	share := minShare / float64(activeCount)
	if priority == CatchUp && b.weigh(b.getForegroundUsage()) > 1-maxCatchUpShare {
		otherShare := b.weigh(b.getUsage().add(a.usage.scale(-1)))
		share = max(share, min(catchUpUtilization/utilization-otherShare, maxCatchUpShare))
	}
	a.minSharePaidUntil = max(a.minSharePaidUntil, now+convertSeconds(b.weigh(cost.getLoad())/share))
}

// weigh is resource.weigh for the resource of which l takes most.
func (b *budget) weigh(l load) (highest float64) {
	for index := range b.resources {
		highest = max(highest, b.resources[index].weigh(l))
	}
	return highest
}

// getStartTime returns the time from which the budget pays for a job of priority.
func (b *budget) getStartTime(priority Priority) (start time.Duration) {
	for index := range b.resources {
		if r := &b.resources[index]; r.price != (load{}) {
			start = max(start, r.paidUntil)
		}
	}
	if priority == SmallRead && b.weigh(b.accounts[priority].usage) < 1-flushShare { // It does not wait for a large job's debt.
		start -= b.burstTime
	}
	return min(start, b.accounts[priority].minSharePaidUntil)
}

// getForegroundUsage returns the usage that does not wait for the budget.
func (b *budget) getForegroundUsage() load {
	return getTransferLoad(b.walBytes).add(load{operations: b.flushOperations}).add(b.urgentUsage)
}

func (b *budget) getUsage() load {
	usage := b.getForegroundUsage()
	for index := range b.accounts {
		usage = usage.add(b.accounts[index].usage)
	}
	return usage
}

// getGrant returns the bytes per second for elastic work, of which the WAL now gets elasticRate, or 0 without a limit.
//
// A priority claims what it uses, and half of the budget for the time in which it waits. So the grant falls until jobs
// rarely wait, and a retained byte pays for its sort. Tenants' reads claim at most half, since they are neighbors too.
func (b *budget) getGrant(elasticRate float64, isCalibrating bool) (grant float64) {
	for index := range b.resources {
		r := &b.resources[index]
		if r.price == (load{}) {
			continue
		}
		spare := 1 - r.weigh(b.getForegroundUsage()) + r.weigh(getTransferLoad(min(elasticRate, b.walBytes)))
		var readClaim, backgroundClaim float64
		for priority, a := range b.accounts {
			if claim := r.weigh(a.usage) + a.waitFractions[index]/2; Priority(priority) <= Read {
				readClaim += claim
			} else {
				backgroundClaim += claim
			}
		}
		if spare -= backgroundClaim; isCalibrating { // It takes what there is.
			spare = 0
		}
		if rate := max(spare-min(readClaim, spare/2), minShare) / r.weigh(getTransferLoad(1)); grant == 0 || rate < grant {
			grant = rate
		}
	}
	return grant
}
