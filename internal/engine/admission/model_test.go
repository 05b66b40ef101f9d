package admission_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// The model is a deterministic cluster of three nodes, each of which leads groups that are replicated on all three.

const (
	latencyTarget    = 20 * time.Millisecond
	stepTime         = 100 * time.Microsecond
	tickPeriod       = 50 * time.Millisecond
	statusPeriod     = 2 * tickPeriod
	proposalInterval = time.Millisecond
	nodeCount        = 3
	groupCount       = 6 * nodeCount
	// roundBudget is the number of appends that a node takes from its inbox, and admits, in one round.
	roundBudget = 512
)

// hardware describes each node. A test may change a node's copy at any time.
type hardware struct {
	flushLatency time.Duration
	bandwidth    float64       // Of the disk, in cost per second.
	burstTime    time.Duration // The disk is a token bucket that holds this much, and bursts at three times its bandwidth.
	stallRate    float64       // If it is not 0, the disk stalls for 20 ms after each 100 ms above this rate.
	linkDelay    time.Duration // Of each message from and to the node.
	jitter       time.Duration // Mean further delay of the messages from the node, drawn anew every millisecond.
	// CPU time per append: to take it from the inbox, to propose and answer it, and to store it as a follower.
	receiveTime, leadTime, followTime time.Duration
	entryTime                         time.Duration // CPU time per entry, on each replica.
	stealFraction                     float64       // Of the time, the event loop is paused, for 5 ms on average.
	isBusy                            bool          // The node finds its processors busy, and so makes its rounds three times as long.
}

type cluster struct {
	now         time.Duration
	random      *rand.Rand
	nodes       [nodeCount]*node
	groups      [groupCount]*group
	populations []*population
	tenantCount uint64
}

type node struct {
	hardware
	cluster     *cluster
	index       int
	clockOffset time.Duration
	scheduler   *admission.Scheduler
	windows     [nodeCount]*admission.Window
	fairRates   [nodeCount]float64 // From the last status of each neighbor.
	bulkRates   [nodeCount]float64
	// These five are what the leaders know of the node.
	state                       admission.MemberState
	isSlow, isBackgroundStarved bool
	isCatchUpStalled            bool
	throttleRate                float64

	inbox                  []*request
	links                  [nodeCount][]message // To this node, by sender.
	currentJitter          time.Duration
	busyUntil, lastRoundAt time.Duration
	queuedBytes            int
	disk                   disk
}

type message struct {
	arrivesAt time.Duration
	deliver   func()
}

// group is one leader's term.
type group struct {
	leader         *node
	credits        *admission.Group
	batch          []*request
	uncommitted    [][]*request
	lastIndex      uint64
	durableIndexes [nodeCount]uint64
	isBlocked      bool
}

func newCluster(policy admission.Policy, machine hardware) *cluster {
	return newSeededCluster(*seed, policy, machine)
}

func newSeededCluster(seed uint64, policy admission.Policy, machine hardware) *cluster {
	c := &cluster{random: rand.New(rand.NewPCG(seed, 2))}
	for index := range c.nodes {
		n := &node{hardware: machine, cluster: c, index: index, scheduler: admission.NewScheduler(policy, latencyTarget)}
		n.clockOffset = time.Duration(c.random.IntN(1000)) * time.Millisecond
		for peer := range n.windows {
			n.windows[peer] = admission.NewWindow()
		}
		c.nodes[index] = n
	}
	for index := range c.groups {
		c.groups[index] = c.nodes[index%nodeCount].startTerm()
	}
	return c
}

func (n *node) startTerm() *group {
	g := &group{leader: n}
	g.credits = n.scheduler.AddGroup(g, 0)
	return g
}

func (g *group) IsBlocked() bool { return g.isBlocked }

func (g *group) AppendMembers(members []admission.Member) []admission.Member {
	for offset := range nodeCount {
		index := (g.leader.index + offset) % nodeCount
		replica, window := g.leader.cluster.nodes[index], g.leader.windows[index]
		window.Slow, window.IsBackgroundStarved = replica.isSlow, replica.isBackgroundStarved
		window.IsCatchUpStalled, window.ThrottleRate = replica.isCatchUpStalled, replica.throttleRate
		members = append(members, admission.Member{
			Window: window, State: replica.state, IsVoter: true, DurableIndex: g.durableIndexes[index],
		})
	}
	return members
}

// getTime returns the node's clock. The nodes have started at different times.
func (n *node) getTime() time.Duration {
	return n.cluster.now + n.clockOffset
}

// changeHardware calls change for each node.
func (c *cluster) changeHardware(change func(*hardware)) {
	for _, n := range c.nodes {
		change(&n.hardware)
	}
}

// runFor resets the populations' measurements, and simulates duration.
func (c *cluster) runFor(duration time.Duration) {
	for _, p := range c.populations {
		p.measured = measurement{start: c.now, duration: duration}
	}
	for end := c.now + duration; c.now < end; c.now += stepTime {
		for _, p := range c.populations {
			p.generateArrivals()
		}
		for _, n := range c.nodes {
			n.disk.advance(c.now, &n.hardware)
			n.advance()
		}
	}
}

func (n *node) advance() {
	c := n.cluster
	if c.now%time.Millisecond == 0 {
		n.currentJitter = time.Duration(c.random.ExpFloat64() * float64(n.jitter))
		if c.random.Float64() < n.stealFraction/5 {
			n.spendTime(time.Duration(c.random.ExpFloat64() * float64(5*time.Millisecond)))
		}
	}
	if n.getTime()%tickPeriod == 0 {
		n.send(n, n.tick)
	}
	if n.getTime()%statusPeriod == 0 {
		n.send(n, n.sendStatus)
	}
	if n.getTime()%time.Second == 0 {
		n.send(n, n.sendShares)
	}
	if c.now+stepTime <= n.busyUntil {
		return
	}
	for sender := range n.links {
		for link := &n.links[sender]; len(*link) > 0 && (*link)[0].arrivesAt <= c.now; *link = (*link)[1:] {
			(*link)[0].deliver()
		}
	}
	for range min(len(n.inbox), roundBudget) {
		r := n.inbox[0]
		n.inbox = n.inbox[1:]
		n.spendTime(n.receiveTime)
		r.enqueue(n)
	}
	roundInterval := proposalInterval
	if n.scheduler.SetProcessorsBusy(n.isBusy); n.isBusy {
		roundInterval *= 3
	}
	if c.now-n.lastRoundAt >= roundInterval && n.scheduler.HasQueuedItems() {
		n.runRound()
	}
}

func (n *node) spendTime(duration time.Duration) {
	n.busyUntil = max(n.busyUntil, n.cluster.now) + duration
}

// send runs deliver on the loop of receiver, after the sender's earlier messages.
func (n *node) send(receiver *node, deliver func()) {
	arrivesAt := max(n.cluster.now, n.busyUntil)
	if receiver != n {
		arrivesAt += n.linkDelay + receiver.linkDelay + n.currentJitter
	}
	receiver.links[n.index] = append(receiver.links[n.index], message{arrivesAt, deliver})
}

func (n *node) tick() {
	n.scheduler.SetNeighborBulkRate(findLowestRate(n.bulkRates))
	n.scheduler.Tick(n.getTime(), findLowestRate(n.fairRates))
}

func findLowestRate(rates [nodeCount]float64) (lowest float64) {
	for _, rate := range rates {
		if rate > 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}

func (n *node) sendStatus() {
	fairRate, bulkRate, probeClock := n.scheduler.GetFairRate(), n.scheduler.GetBulkRate(), n.scheduler.GetProbeClock(n.getTime())
	for _, neighbor := range n.cluster.nodes {
		if neighbor != n {
			n.send(neighbor, func() {
				neighbor.fairRates[n.index], neighbor.bulkRates[n.index] = fairRate, bulkRate
				neighbor.scheduler.RecordProbeClock(neighbor.getTime(), probeClock)
			})
		}
	}
}

func (n *node) sendShares() {
	shares := n.scheduler.TakeEstablishedShares(n.getTime())
	for _, receiver := range n.cluster.nodes {
		n.send(receiver, func() { receiver.scheduler.RecordEstablishedShares(receiver.getTime(), shares) })
	}
}

func (n *node) runRound() {
	n.scheduler.StartRound(n.getTime())
	for range roundBudget {
		item := n.scheduler.DequeueItem()
		if item == nil {
			n.lastRoundAt = n.cluster.now
			break
		}
		r := item.Owner.(*request)
		g := r.tenant.group
		if r.leaveQueue(); n.getTime()-item.ArrivedAt >= admission.MaxQueueTime && !r.tenant.population.isBulk {
			r.refuse()
			continue
		}
		g.credits.RecordAdmission(item)
		g.batch = append(g.batch, r)
		n.spendTime(n.leadTime)
	}
	for _, g := range n.cluster.groups {
		if g.leader == n && len(g.batch) > 0 {
			g.propose()
		}
	}
}

func (g *group) propose() {
	leader, cost := g.leader, 0
	for _, r := range g.batch {
		cost += r.item.Cost
	}
	g.lastIndex++
	index, appendCount := g.lastIndex, len(g.batch)
	g.uncommitted, g.batch = append(g.uncommitted, g.batch), nil
	g.credits.RecordProposal(leader.getTime(), index)
	for _, replica := range leader.cluster.nodes {
		if replica.state != admission.Current {
			continue
		}
		leader.send(replica, func() {
			replica.spendTime(replica.entryTime)
			if replica != leader {
				replica.spendTime(time.Duration(appendCount) * replica.followTime)
			}
			replica.disk.write(cost, func() { replica.send(leader, func() { g.acknowledge(replica.index, index) }) })
		})
	}
}

func (g *group) acknowledge(replicaIndex int, index uint64) {
	now := g.leader.getTime()
	g.credits.RecordProgress(now, g.leader.windows[replicaIndex], g.durableIndexes[replicaIndex], index)
	g.durableIndexes[replicaIndex] = index
	sorted := g.durableIndexes
	slices.Sort(sorted[:])
	g.credits.RecordCommit(now, sorted[1])
	for ; g.lastIndex-uint64(len(g.uncommitted)) < sorted[1]; g.uncommitted = g.uncommitted[1:] {
		for _, r := range g.uncommitted[0] {
			r.complete()
		}
	}
}

// disk syncs writes in group commits, which overlap as those of the WAL do.
type disk struct {
	next          flush
	flushes       []flush
	lastFlushAt   time.Duration
	bucketsFullAt time.Duration
	recentBytes   int // Since the last multiple of 100 ms.
}

type flush struct {
	sizeBytes int
	endsAt    time.Duration
	callbacks []func()
}

func (d *disk) write(sizeBytes int, done func()) {
	d.next.sizeBytes += sizeBytes
	d.recentBytes += sizeBytes
	d.next.callbacks = append(d.next.callbacks, done)
}

func (d *disk) advance(now time.Duration, machine *hardware) {
	for ; len(d.flushes) > 0 && d.flushes[0].endsAt <= now; d.flushes = d.flushes[1:] {
		for _, done := range d.flushes[0].callbacks {
			done()
		}
	}
	if machine.stallRate > 0 && now%(time.Second/10) == 0 {
		if float64(d.recentBytes) > machine.stallRate/10 {
			d.bucketsFullAt = max(d.bucketsFullAt, now) + 20*time.Millisecond
		}
		d.recentBytes = 0
	}
	const overlapDelay = 2 * time.Millisecond
	isOverdue := machine.flushLatency >= overlapDelay && now-d.lastFlushAt >= overlapDelay
	mayOverlap := len(d.flushes) < 4 && (isOverdue || d.next.sizeBytes >= 160<<10)
	if d.next.sizeBytes == 0 || len(d.flushes) > 0 && !mayOverlap {
		return
	}
	transferTime := time.Duration(float64(d.next.sizeBytes) / machine.bandwidth * float64(time.Second))
	d.bucketsFullAt = max(d.bucketsFullAt, now) + transferTime
	d.next.endsAt = max(now+transferTime/3, d.bucketsFullAt-machine.burstTime) + machine.flushLatency
	d.flushes, d.next, d.lastFlushAt = append(d.flushes, d.next), flush{}, now
}
