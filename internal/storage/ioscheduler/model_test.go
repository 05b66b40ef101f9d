package ioscheduler

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the property tests")
	seedCount = flag.Uint64("seeds", 3, "number of seeds of each property test")
)

// volume describes a modelled disk, and the payments on it.
type volume struct {
	byteRate, operationRate float64
	refillInterval          time.Duration // 0 for a FIFO queue.
	syncTime                time.Duration
	seed                    uint64
	hasNewBlocks            bool
	paymentRate             float64 // In bytes per second.
}

func (v volume) getLimits() Limits { return Limits{uint64(v.byteRate), uint64(v.operationRate)} }

// forEachVolume runs check with a random FIFO disk and a random token-bucket disk for each seed.
func forEachVolume(t *testing.T, check func(t *testing.T, v volume)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, refillInterval := range []time.Duration{0, 100 * time.Millisecond} {
			random := rand.New(rand.NewPCG(seed, 0))
			v := volume{
				byteRate: 125e6 + 375e6*random.Float64(), refillInterval: refillInterval, seed: seed,
				syncTime: time.Duration(200+random.IntN(800)) * time.Microsecond, hasNewBlocks: random.IntN(2) == 0,
			}
			v.operationRate, v.paymentRate = v.byteRate/125e6*(3000+3000*random.Float64()), v.byteRate*(0.05+0.15*random.Float64())
			t.Run(fmt.Sprintf("seed=%d,refill=%v", seed, refillInterval), func(t *testing.T) {
				t.Logf("%+v", v)
				check(t, v)
			})
		}
	}
}

// model is a loop with a disk, a WAL with payments and floods, and background jobs.
type model struct {
	*eventloop.Manual
	volume
	scheduler         *Scheduler
	bytes, operations vfs.Throttle
	jobCost           Cost          // Set by the work of the job that is starting.
	stalledUntil      time.Duration // The end of a stall that the load has not caused.
	lateRefill        time.Duration // The operations that wait for this refill end 20 ms later.
	calibrationBytes  int
	spacedTime        time.Duration // For which the scheduler has delayed flushes.

	hasFloods, isRetained bool
	floodRate             float64 // The grant, as the leaders last heard it.
	averageFloodRate      float64 // Of what they have written, as of lastFlushStart.
	lastFlushStart        time.Duration
	unsortedBytes         int
	sortCount             int

	latencies  []time.Duration // Of a payment in each millisecond.
	floodBytes float64
	completed  [priorityCount]Cost
}

func newModel(v volume, limits Limits) *model {
	m := &model{Manual: eventloop.NewManual(), volume: v}
	m.scheduler = New(m)
	m.scheduler.SetLimits(limits)
	m.Post(m.startFlush)
	m.Post(m.sendGrant)
	return m
}

// newCalibratedModel returns a model whose first calibration has ended.
func newCalibratedModel(v volume, limits Limits) *model {
	m := newModel(v, limits)
	m.enableCalibration()
	m.Advance(4 * time.Second)
	return m
}

func (m *model) enableCalibration() {
	m.scheduler.EnableCalibration(func(sizeBytes int, done func(start, end time.Duration, err error)) {
		start := m.Now()
		m.calibrationBytes += sizeBytes
		m.runOperations(Cost{sizeBytes, 1}, func() { done(start, m.Now(), nil) })
	})
}

// addStalls stalls the disk from now on, whatever its load. drawStall returns the time between two starts, and a length.
func (m *model) addStalls(drawStall func() (interval, length time.Duration)) {
	interval, length := drawStall()
	m.stalledUntil = max(m.stalledUntil, m.Now()+length)
	m.After(interval, func() { m.addStalls(drawStall) })
}

func (m *model) runOperations(cost Cost, done func()) {
	end := max(m.bytes.Reserve(m.Now(), convertSeconds(float64(cost.Bytes)/m.byteRate), m.refillInterval),
		m.operations.Reserve(m.Now(), convertSeconds(float64(cost.OperationCount)/m.operationRate), m.refillInterval))
	if end > m.Now() && end == m.lateRefill {
		end += 20 * time.Millisecond
	}
	m.After(max(end, m.stalledUntil)-m.Now()+100*time.Microsecond, done)
}

// sendGrant gives the floods the grant of 100 ms ago. Without one, they offer 1.5 times the disk's bandwidth.
func (m *model) sendGrant() {
	const statusPeriod = 100 * time.Millisecond
	grant := m.scheduler.GetGrant(m.averageFloodRate * math.Exp(-float64(m.Now()-m.lastFlushStart)/float64(averagingTime)))
	m.After(statusPeriod, func() {
		if m.floodRate = 0; m.hasFloods {
			if m.floodRate = 1.5 * m.byteRate; grant > 0 {
				m.floodRate = min(m.floodRate, grant)
			}
		}
		m.sendGrant()
	})
}

func (m *model) startFlush() {
	const creditTime = 12 * time.Millisecond // Floods stop when they have this much of their rate outstanding.
	const minOverlapBytes = 160 << 10        // From this size on, the next flush overlaps the sync.
	previousStart, start := m.lastFlushStart, m.Now()
	m.lastFlushStart = start
	floodBytes := m.floodRate * min(start-previousStart, creditTime).Seconds()
	m.averageFloodRate = m.averageFloodRate*math.Exp(-float64(start-previousStart)/float64(averagingTime)) + floodBytes/averagingTime.Seconds()
	sizeBytes := int(m.paymentRate*(start-previousStart).Seconds() + floodBytes)
	cost := Cost{sizeBytes, sizeBytes/OperationBytes + flushOperationCount}
	if m.hasNewBlocks {
		cost.OperationCount += newBlockFlushOperationCount - flushOperationCount
	}
	interval := m.scheduler.StartFlush(sizeBytes, m.hasNewBlocks)
	m.runOperations(cost, func() {
		nextStart := m.Now() + m.syncTime
		if sizeBytes >= minOverlapBytes {
			nextStart = m.Now()
		}
		m.spacedTime += max(start+interval-nextStart, 0)
		m.After(max(nextStart, start+interval)-m.Now(), m.startFlush)
		m.After(m.syncTime, func() {
			for arrival := previousStart.Truncate(time.Millisecond) + time.Millisecond; arrival <= start; arrival += time.Millisecond {
				m.latencies = append(m.latencies, m.Now()-arrival)
			}
			m.floodBytes += floodBytes
			m.scheduler.RecordFlush(Flush{SizeBytes: sizeBytes, DeviceTime: m.Now() - start, Baseline: m.syncTime})
			m.sortRuns(sizeBytes)
		})
	})
}

// sortRuns writes each full run of retained records again, at most two at a time.
func (m *model) sortRuns(addedBytes int) {
	const runBytes = 128 << 20
	if !m.isRetained {
		return
	}
	if m.unsortedBytes += addedBytes; m.unsortedBytes < runBytes {
		return
	}
	if m.unsortedBytes -= runBytes; m.sortCount < 2 {
		m.sortCount++
		m.runJobs(Sort, GetSequentialCost(OperationBytes), runBytes/OperationBytes, func() { m.sortCount-- })
	}
}

func (m *model) Go(work, done func()) {
	work()
	cost := m.jobCost
	var runFrom func(index int)
	runFrom = func(index int) {
		if index == cost.OperationCount {
			done()
			return
		}
		m.runOperations(Cost{cost.Bytes / cost.OperationCount, 1}, func() { runFrom(index + 1) })
	}
	runFrom(0)
}

// runJobs runs jobCount jobs of cost, one at a time. A negative jobCount never ends.
func (m *model) runJobs(priority Priority, cost Cost, jobCount int, done func()) {
	if jobCount == 0 {
		done()
		return
	}
	m.scheduler.Submit(priority, Job{Cost: cost, Work: func() { m.jobCost = cost }, Done: func() {
		m.completed[priority].Bytes += cost.Bytes
		m.completed[priority].OperationCount += cost.OperationCount
		m.runJobs(priority, cost, jobCount-1, done)
	}})
}

// keepBusy keeps maxJobCount jobs of cost outstanding.
func (m *model) keepBusy(priority Priority, cost Cost) {
	for range maxJobCount {
		m.runJobs(priority, cost, -1, nil)
	}
}

// result has rates per second.
type result struct {
	paymentP99 time.Duration
	floodRate  float64
	jobRates   [priorityCount]load
}

func (m *model) measure(warmup, duration time.Duration) (r result) {
	m.Advance(warmup)
	m.latencies, m.floodBytes, m.completed = nil, 0, [priorityCount]Cost{}
	m.Advance(duration)
	for priority, cost := range m.completed {
		r.jobRates[priority] = cost.getLoad().scale(1 / duration.Seconds())
	}
	slices.Sort(m.latencies)
	r.paymentP99, r.floodRate = m.latencies[len(m.latencies)*99/100], m.floodBytes/duration.Seconds()
	return r
}

// getLateShare returns the share of the last measure's payments that took limit or longer.
func (m *model) getLateShare(limit time.Duration) float64 {
	fastCount, _ := slices.BinarySearch(m.latencies, limit)
	return 1 - float64(fastCount)/float64(len(m.latencies))
}

func checkAtLeast(t *testing.T, name string, actual, minimum float64) {
	t.Helper()
	if actual < minimum {
		t.Errorf("%s = %.3g, expected at least %.3g", name, actual, minimum)
	}
}

func (r result) checkP99(t *testing.T, limit time.Duration) {
	t.Helper()
	if r.paymentP99 > limit {
		t.Errorf("p99 of the payments = %v, expected at most %v", r.paymentP99, limit)
	}
}
