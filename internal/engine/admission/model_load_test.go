package admission_test

import (
	"cmp"
	"flag"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

var seed = flag.Uint64("seed", 1, "seed of the model")

const (
	paymentCost = 1272
	// guaranteedRatePerWeight is that of the default point_capacity and a total weight of 3,000.
	guaranteedRatePerWeight = 21_000
	// maxClientWait is the time after which the SDK refuses an append that waits for its window.
	maxClientWait = 5 * time.Second
)

// load describes a population. Its tenants are spread over the groups, from firstGroup on.
type load struct {
	tenantCount, firstGroup int
	isOneGroup              bool
	weight                  uint32 // 1 if 0.
	reservedRate, limitRate uint64
	isBulk                  bool
	cost                    int     // paymentCost if 0.
	rate                    float64 // Poisson arrivals per second of all tenants, with a Zipf skew of 0.6.
	skew                    float64 // Replaces that exponent, if it is not 0.
	burstCount              int     // Appends that each tenant sends every 300 ms.
	concurrency             int     // Of each tenant's closed loop, if rate is 0.
	windowCount             int     // If it is not 0, a client buffers the appends beyond this many unanswered ones.
	hasGrantedWindow        bool    // The results change that count, as they do in the SDK.
}

type population struct {
	load
	cluster           *cluster
	tenants           []*tenant
	cumulativeWeights []float64
	nextArrivalAt     float64 // In seconds.
	measured          measurement
	isPaused          bool // The clients, which need a windowCount, send nothing.
}

type measurement struct {
	start, duration time.Duration
	latencies       [][]time.Duration // By second.
	storedBytes     int
	refusalCount    int
}

type tenant struct {
	*admission.Tenant
	id               uint64
	population       *population
	group            *group
	queued           []*request
	queuedBytes      int
	outstandingCount int
	buffered         []*request // In the client.
	windowCount      float64
}

type request struct {
	item   admission.Item
	tenant *tenant
	sentAt time.Duration
	// unansweredCount is that of the tenant when the client sent the request, and queueTime the wait for admission.
	unansweredCount int
	queueTime       time.Duration
}

func (c *cluster) addPopulation(description load) *population {
	p := &population{load: description, cluster: c, nextArrivalAt: c.now.Seconds()}
	p.weight, p.cost = max(p.weight, 1), cmp.Or(p.cost, paymentCost)
	if p.isBulk {
		p.cost = 64 << 10
	}
	totalWeight := 0.0
	for index := range p.tenantCount {
		c.tenantCount++
		t := &tenant{id: c.tenantCount, population: p, windowCount: float64(p.windowCount)}
		if p.isOneGroup {
			t.joinGroup(c.groups[p.firstGroup])
		} else {
			t.joinGroup(c.groups[(p.firstGroup+index)%groupCount])
		}
		totalWeight += math.Pow(float64(index+1), -cmp.Or(p.skew, 0.6))
		p.tenants, p.cumulativeWeights = append(p.tenants, t), append(p.cumulativeWeights, totalWeight)
	}
	c.populations = append(c.populations, p)
	p.setConcurrency(p.concurrency)
	return p
}

func (t *tenant) joinGroup(g *group) {
	p := t.population
	t.group, t.Tenant = g, g.credits.AddTenant(admission.Share{
		Weight: p.weight, GuaranteedRate: max(p.reservedRate, uint64(p.weight)*guaranteedRatePerWeight), LimitRate: p.limitRate,
		TenantID: t.id, PointCapacity: 64e6,
	})
}

// transferLeader moves a group to another node, to which the clients send its queued appends again.
func (c *cluster) transferLeader(groupIndex int, successor *node) {
	previous := c.groups[groupIndex]
	previous.leader.scheduler.RemoveGroup(previous.credits)
	c.groups[groupIndex] = successor.startTerm()
	for _, p := range c.populations {
		for _, t := range p.tenants {
			if t.group != previous {
				continue
			}
			queued := slices.Clone(t.queued)
			for _, r := range queued {
				r.item.Cancel()
				r.leaveQueue()
			}
			t.joinGroup(c.groups[groupIndex])
			for _, r := range queued {
				r.send()
			}
		}
	}
}

func (p *population) setConcurrency(concurrency int) {
	p.concurrency = concurrency
	for _, t := range p.tenants {
		t.fillClosedLoop()
	}
}

func (t *tenant) fillClosedLoop() {
	for range t.population.concurrency - t.outstandingCount {
		t.submit()
	}
}

func (p *population) generateArrivals() {
	if p.cluster.now%(300*time.Millisecond) == 0 {
		for index := range p.burstCount * p.tenantCount {
			p.tenants[index/p.burstCount].submit()
		}
	}
	random := p.cluster.random
	for ; p.rate > 0 && p.nextArrivalAt <= p.cluster.now.Seconds(); p.nextArrivalAt += random.ExpFloat64() / p.rate {
		p.tenants[sort.SearchFloat64s(p.cumulativeWeights, random.Float64()*p.cumulativeWeights[p.tenantCount-1])].submit()
	}
	if p.windowCount > 0 && !p.isPaused {
		for _, t := range p.tenants {
			t.fillWindow()
		}
	}
}

func (t *tenant) fillWindow() {
	p := t.population
	for ; len(t.buffered) > 0 && float64(t.outstandingCount-len(t.buffered)) < t.windowCount; t.buffered = t.buffered[1:] {
		r := t.buffered[0]
		if r.unansweredCount = t.outstandingCount - len(t.buffered) + 1; p.hasGrantedWindow && p.cluster.now-r.sentAt > maxClientWait {
			r.refuse()
		} else {
			r.send()
		}
	}
}

// applyGrantedWindow follows tenantlimit.Append.ComputeWindow and the SDK, which at most doubles a window in a round trip.
func (r *request) applyGrantedWindow() {
	t := r.tenant
	latency := max(t.group.leader.getTime()-r.item.ArrivedAt, 1)
	count := float64(r.unansweredCount) * float64(latency-r.queueTime+50*time.Millisecond) / float64(latency)
	if r.queueTime < 20*time.Millisecond {
		count = max(count, float64(t.population.windowCount))
	}
	if rate, isExceeded := t.GetLastShare(); !isExceeded {
		count = max(count, float64(rate)/4/float64(r.item.Cost))
	}
	t.windowCount = max(min(count, t.windowCount+1), 1)
}

func (t *tenant) submit() {
	r := &request{tenant: t, sentAt: t.population.cluster.now}
	r.item = admission.Item{Cost: t.population.cost, Owner: r}
	if t.outstandingCount++; t.population.windowCount > 0 {
		t.buffered = append(t.buffered, r)
	} else {
		r.send()
	}
}

// send passes the request to its leader. The model's inbox is FIFO, so only a node with a receiveTime has one.
func (r *request) send() {
	n := r.tenant.group.leader
	if r.item.ArrivedAt = n.getTime(); n.receiveTime == 0 {
		r.enqueue(n)
	} else {
		n.inbox = append(n.inbox, r)
	}
}

func (r *request) enqueue(n *node) {
	t := r.tenant
	switch {
	case t.population.isBulk:
		t.EnqueueChunk(&r.item)
	case t.CheckPoint(n.getTime(), t.queuedBytes, n.queuedBytes).IsRefused():
		r.refuse()
		return
	default:
		t.EnqueuePoint(&r.item)
		t.queuedBytes += r.item.Cost
		n.queuedBytes += r.item.Cost
	}
	t.queued = append(t.queued, r)
}

func (r *request) leaveQueue() {
	t := r.tenant
	if t.queued[0] != r {
		panic("a tenant's appends were not dequeued in order")
	}
	r.queueTime = t.group.leader.getTime() - r.item.ArrivedAt
	if t.queued = t.queued[1:]; !t.population.isBulk {
		t.queuedBytes -= r.item.Cost
		t.group.leader.queuedBytes -= r.item.Cost
	}
}

// refuse ends the request. A closed loop replaces it at its next commit.
func (r *request) refuse() {
	r.tenant.outstandingCount--
	r.tenant.population.measured.refusalCount++
}

func (r *request) complete() {
	t := r.tenant
	now, m := t.population.cluster.now, &t.population.measured
	second := int((now - m.start) / time.Second)
	for len(m.latencies) <= second {
		m.latencies = append(m.latencies, nil)
	}
	m.latencies[second] = append(m.latencies[second], now-r.sentAt)
	m.storedBytes += r.item.Cost
	if t.population.hasGrantedWindow {
		r.applyGrantedWindow()
	}
	t.outstandingCount--
	t.fillClosedLoop()
}

// getGoodput returns the cost per second that the last run stored.
func (p *population) getGoodput() float64 {
	return float64(p.measured.storedBytes) / p.measured.duration.Seconds()
}

// getWorstP99 returns the highest p99 latency of any second of the last run.
func (p *population) getWorstP99() (worst time.Duration) {
	for _, latencies := range p.measured.latencies {
		if len(latencies) == 0 {
			return time.Hour
		}
		slices.Sort(latencies)
		worst = max(worst, latencies[len(latencies)*99/100])
	}
	return cmp.Or(worst, time.Hour)
}

func (p *population) expectLatency(t *testing.T, maxP99 time.Duration) {
	t.Helper()
	t.Logf("worst p99 = %v", p.getWorstP99())
	if actual := p.getWorstP99(); actual >= maxP99 || p.measured.refusalCount > 0 {
		t.Errorf("worst p99 of a second = %v with %d refusals, expected under %v and none", actual, p.measured.refusalCount, maxP99)
	}
}

// expectLatencyMiss ends the test of the open bug called slug, which is a p99 of at least maxP99 without a refusal.
func (p *population) expectLatencyMiss(t *testing.T, slug string, maxP99 time.Duration) {
	t.Helper()
	p.expectLatency(t, admission.MaxQueueTime)
	knownissue.ExpectFailure(t, slug, p.getWorstP99() >= maxP99, "worst p99 of a second = %v, expected under %v", p.getWorstP99(), maxP99)
}

func (p *population) expectGoodput(t *testing.T, minGoodput float64) {
	t.Helper()
	t.Logf("goodput = %.1f MB/s", p.getGoodput()/1e6)
	if actual := p.getGoodput(); actual < minGoodput {
		t.Errorf("goodput = %.1f MB/s, expected at least %.1f", actual/1e6, minGoodput/1e6)
	}
}

func expectGoodputRatio(t *testing.T, dividend, divisor *population, expected, tolerance float64) {
	t.Helper()
	actual := dividend.getGoodput() / divisor.getGoodput()
	t.Logf("ratio of goodputs = %.2f", actual)
	if !(actual > expected/(1+tolerance) && actual < expected*(1+tolerance)) {
		t.Errorf("ratio of goodputs = %.2f, expected %.2f within %.0f%%", actual, expected, 100*tolerance)
	}
}

// getFractionAbove returns the fraction of the last run's appends that took longer than maxLatency.
func (p *population) getFractionAbove(maxLatency time.Duration) float64 {
	latencies := slices.Concat(p.measured.latencies...)
	totalCount := len(latencies)
	latencies = slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency <= maxLatency })
	return float64(len(latencies)) / float64(totalCount)
}

func (p *population) expectMaxLatency(t *testing.T, maxLatency time.Duration) {
	t.Helper()
	if actual := p.getFractionAbove(maxLatency); actual != 0 || p.measured.refusalCount > 0 {
		t.Errorf("%.2f%% of the appends took over %v and %d were refused, expected none", 100*actual, maxLatency, p.measured.refusalCount)
	}
}

func (p *population) expectMaxGoodput(t *testing.T, maxGoodput float64) {
	t.Helper()
	if actual := p.getGoodput(); actual > maxGoodput || actual == 0 {
		t.Errorf("goodput = %.1f MB/s, expected above 0 and at most %.1f", actual/1e6, maxGoodput/1e6)
	}
}
