package tenantlimit

import (
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

// Estimates of the processor time that serving takes off the event loop. See journal/tenant-gate.md.
const (
	CallWork       = 100 * time.Microsecond // A call, or a read.
	SocketReadWork = 25 * time.Microsecond
	MessageWork    = 10 * time.Microsecond // A message of a stream.
	FrameWork      = 5 * time.Microsecond  // A frame of HTTP/2.
	AppendWork     = time.Microsecond      // An append on a stream.
	EngineWork     = 5 * time.Microsecond  // One that is passed to the engine, which also copies and sends its bytes.
	ReadAppendWork = 2 * time.Microsecond  // An append that storage finds, reads and verifies.
	HeaderWork     = time.Microsecond      // A header of an append, which is decoded into a map and sorted.
	StreamWork     = 500 * time.Nanosecond // An element of streams or expected_versions, which is hashed, checked and indexed.
	StreamNameWork = time.Microsecond      // A distinct name among those, whose version the leader may have to search.
	LookupWork     = 10 * time.Microsecond // A lookup of the index of streams for a read, which can read the disk.
	FieldWork      = 100 * time.Nanosecond // A field of an append, such as a record.
	TextByteWork   = 40 * time.Nanosecond  // A byte of a query, or of JSON other than plain records.
	ByteWork       = 2 * time.Nanosecond

	UnstartedCallWork = 20 * time.Microsecond // A call that ends before its handler starts.
	ResponseByteWork  = 10 * time.Nanosecond  // A byte of a response other than a page, which has many small fields.

	// Admission charges only for what it stores. UnstoredWork is the price of an append that the engine refuses or finds
	// to be a duplicate, perhaps after a disk read. RefusalWork is that of one which does not reach the engine,
	// and RefusalByteWork that of each byte of its message.
	UnstoredWork    = 25 * time.Microsecond
	RefusalByteWork = 10 * time.Nanosecond
	RefusalWork     = 2 * time.Microsecond
)

// workBurstTime is how far a tenant's work may run ahead of its rate.
const workBurstTime = 20 * time.Millisecond

// maxStartedWorkDelay is the delay up to which work that has started continues, so that it precedes new work.
const maxStartedWorkDelay = workBurstTime / 4

// maxMultiplexedDelay is the delay up to which a tenant pays for the reads of a connection that other tenants use too.
const maxMultiplexedDelay = 250 * time.Millisecond

// workMeter is a token bucket of processor time, kept as the time at which its debt is paid.
//
// Go's scheduler has no priorities, and polls the network late while every core is busy. So a tenant
// is limited even on an idle node: to a quarter of the cores, and n tenants to 1/(n+3) each, like a pool.
// A tenant counts those with a lower guaranteed rate than its own in proportion to that rate.
type workMeter struct {
	paidTime      atomic.Int64
	fullTime      atomic.Int64 // When the bucket was last full.
	totalWork     atomic.Int64
	waiterCount   atomic.Int32
	isSaturated   atomic.Bool  // The node had no idle processor at the last turn.
	delayedWeight atomic.Int64 // The account's part of Limiter.delayedWeight.
	firstWaiter   fifoLock     // Only its holder watches paidTime.
	firstDecoder  fifoLock     // The same for AwaitDecoding.
}

// fifoLock is a channel with room for one holder. Most tenants never wait, so it is allocated at its first use.
type fifoLock struct{ channel atomic.Pointer[chan struct{}] }

func (l *fifoLock) getChannel() chan struct{} {
	if l.channel.Load() == nil {
		l.channel.CompareAndSwap(nil, new(make(chan struct{}, 1)))
	}
	return *l.channel.Load()
}

func (l *fifoLock) isHeld() bool {
	channel := l.channel.Load()
	return channel != nil && len(*channel) > 0
}

// ChargeWork adds work to the tenant's debt. The shared account has no limit.
func (a *Account) ChargeWork(work time.Duration) {
	if a.IsShared() {
		return
	}
	a.meter.totalWork.Add(int64(work))
	delayedCount := min(int64(a.limiter.delayedCount.Load()), a.limiter.delayedWeight.Load()/int64(a.weight.Load()))
	partCount := fairpool.FreeDivisor + max(delayedCount, 1)
	now := int64(ReadClock())
	if a.meter.paidTime.Load() <= now {
		a.meter.fullTime.Store(now)
	} else if a.meter.mustYield(now) {
		partCount *= saturatedWorkFactor
	}
	duration := int64(float64(int64(work)*partCount) / a.limiter.options.CoreCount)
	for paidTime := &a.meter.paidTime; ; {
		if previous := paidTime.Load(); paidTime.CompareAndSwap(previous, max(previous, now)+duration) {
			return
		}
	}
}

// GetTotalWork returns all work that the account has been charged.
func (a *Account) GetTotalWork() time.Duration { return time.Duration(a.meter.totalWork.Load()) }

// GetDelay returns the time until the tenant has no debt. It implements nodeapi.ReadAccount.
func (a *Account) GetDelay() time.Duration { return max(a.meter.getDelay(), 0) }

// GetRefillTime returns the time in which the tenant pays for work that it has just been charged, or less if most
// of its burst is free sooner. It does not wait for the debt of other calls.
func (a *Account) GetRefillTime(work time.Duration) time.Duration {
	paymentTime := time.Duration(float64(work*(fairpool.FreeDivisor+1)) / a.limiter.options.CoreCount)
	return min(paymentTime, max(a.meter.getDelay()+workBurstTime-maxStartedWorkDelay, 0))
}

// AwaitWork waits until the tenant has no debt and then charges work, unless canceled is closed first.
// Work that is charged meanwhile delays the callers that are already waiting too.
func (a *Account) AwaitWork(canceled <-chan struct{}, work time.Duration) {
	m := &a.meter
	if a.IsShared() || m.waiterCount.Load() == 0 && m.getDelay() <= 0 {
		a.ChargeWork(work)
		return
	}
	a.chargeInTurn(m.firstWaiter.getChannel(), 0, canceled, work)
}

// AwaitDecoding is AwaitWork for data that a socket has delivered already. A read of 32 KiB can have a thousand appends,
// so without a wait, all of a tenant's streams would submit theirs at once. It tolerates a larger debt than AwaitWork,
// which therefore reads no socket while a stream waits here.
func (a *Account) AwaitDecoding(canceled <-chan struct{}, work time.Duration) {
	if m := &a.meter; a.IsShared() || !m.firstDecoder.isHeld() && m.getDelay() <= maxStartedWorkDelay {
		a.ChargeWork(work)
	} else {
		a.chargeInTurn(m.firstDecoder.getChannel(), maxStartedWorkDelay, canceled, work)
	}
}

// CanPayMultiplexed reports whether the tenant's delay is at most maxMultiplexedDelay.
func (a *Account) CanPayMultiplexed() bool { return a.meter.getDelay() <= maxMultiplexedDelay }

// AwaitMultiplexed is AwaitWork for a connection that other tenants use too. The tenant's calls wait for themselves, so the
// connection never waits for its debt. Above maxMultiplexedDelay, as with a flood of frames or of calls that end before
// they start, the unattributed account pays and paces the connection.
func (a *Account) AwaitMultiplexed(canceled <-chan struct{}, work time.Duration) {
	if a.CanPayMultiplexed() {
		a.ChargeWork(work)
	} else {
		a.limiter.unattributed.AwaitWork(canceled, work)
	}
}

// ChargeMultiplexed is AwaitMultiplexed without the wait.
func (a *Account) ChargeMultiplexed(work time.Duration) {
	if a.CanPayMultiplexed() {
		a.ChargeWork(work)
	} else {
		a.limiter.unattributed.ChargeWork(work)
	}
}

// chargeInTurn takes lock, waits until the tenant's delay is at most maxDelay, and charges work.
func (a *Account) chargeInTurn(lock chan struct{}, maxDelay time.Duration, canceled <-chan struct{}, work time.Duration) {
	m := &a.meter
	if m.waiterCount.Add(1) == 1 {
		a.limiter.delayedCount.Add(1)
		a.setDelayedWeight(int64(a.weight.Load()))
	}
	defer func() {
		if m.waiterCount.Add(-1) == 0 {
			a.limiter.delayedCount.Add(-1)
			a.setDelayedWeight(0)
		}
	}()
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
	case <-canceled:
		return
	}
	for delay := m.getDelay(); delay > maxDelay; delay = m.getDelay() {
		select {
		case <-time.After(delay - maxDelay):
		case <-canceled:
			return
		}
	}
	m.isSaturated.Store(a.limiter.isSaturated())
	a.ChargeWork(work)
}

func (a *Account) setDelayedWeight(weight int64) {
	a.limiter.delayedWeight.Add(weight - a.meter.delayedWeight.Swap(weight))
}

func (m *workMeter) getDelay() time.Duration {
	return time.Duration(m.paidTime.Load()) - ReadClock() - workBurstTime
}

// GetDelayedCount returns the number of tenants that are waiting for processor time.
func (l *Limiter) GetDelayedCount() int { return int(l.delayedCount.Load()) }
