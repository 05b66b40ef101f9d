package balance

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// The tuned numbers of tenant moves. journal/load-balancing.md has their effects.
const (
	// Moves start when a node has startRatio times the utilization of their best target, and end at stopRatio.
	startRatio = 1.2
	stopRatio  = (1 + startRatio) / 2
	// minPersistence is how long an imbalance must last. For each node it doubles with every series of moves, up to
	// cooldown, so a load that comes and goes soon causes none.
	minPersistence = time.Minute
	// cooldown is the least time between two moves of a tenant.
	cooldown = time.Hour
	// maxNodeMoves is the number of moves in which one plan involves a node.
	maxNodeMoves = 32
)

// Resource is something that tenants use on a node.
type Resource int

// The resources.
const (
	Rate Resource = iota // Point cost per second.
	Disk                 // Bytes.
	resourceCount
)

func (r Resource) String() string { return [resourceCount]string{Rate: "rate", Disk: "disk"}[r] }

// Amounts has a value for each Resource.
type Amounts [resourceCount]float64

// minUtilizations are the parts of its capacities below which a node gives no tenant away.
var minUtilizations = Amounts{Rate: 0.1, Disk: 0.5}

func (a *Amounts) addAmounts(other Amounts, sign float64) {
	for resource := range resourceCount {
		a[resource] += sign * other[resource]
	}
}

// NodeUsage describes a node of a Cluster.
type NodeUsage struct {
	ID       uint32
	Capacity Amounts
	Used     Amounts // Set by AddGroup.
	// IsEligible means that the node has answered, and that Used is complete.
	IsEligible bool
	// CanReceive means that the node is healthy and has space. A source need not be, since its load may be what makes it slow.
	CanReceive bool

	groups    []*GroupUsage
	moveCount int
}

// GetUtilization returns the used part of the node's capacity.
func (n *NodeUsage) GetUtilization(resource Resource) float64 {
	return n.Used[resource] / n.Capacity[resource]
}

// GroupUsage describes a group of a Cluster.
type GroupUsage struct {
	ID          uint32
	Nodes       []*NodeUsage
	Used        Amounts
	TenantCount int
	Tenants     []*TenantUsage // Those that may move.
}

// TenantUsage describes a tenant of a GroupUsage.
type TenantUsage struct {
	ID, LogID uint64
	Name      string
	Used      Amounts
}

// Cluster is one measurement of all nodes.
type Cluster struct {
	Nodes  []*NodeUsage
	groups []*GroupUsage
}

// AddGroup counts group on each of its nodes.
func (c *Cluster) AddGroup(group *GroupUsage) {
	c.groups = append(c.groups, group)
	for _, node := range group.Nodes {
		node.groups = append(node.groups, group)
		node.Used.addAmounts(group.Used, 1)
	}
}

// Move takes a tenant to another group.
type Move struct {
	Tenant         *TenantUsage
	Source, Target *GroupUsage
	Resource       Resource
	// IsDue means that the imbalance has lasted long enough.
	IsDue bool
}

// Tenants plans the tenant moves that even out the nodes' utilizations. The zero value is ready to use.
type Tenants struct {
	imbalances map[imbalanceKey]imbalance
	movedAt    map[uint64]time.Duration // By tenant ID, within the cooldown.
}

type imbalanceKey struct {
	nodeID   uint32
	resource Resource
}

// imbalance is the history of one node's excess of one resource.
type imbalance struct {
	isPresent         bool
	startedAt, seenAt time.Duration
	persistence       time.Duration
}

func (i imbalance) isDue() bool { return i.isPresent && i.seenAt-i.startedAt >= i.persistence }

func (i *imbalance) recordSample(now time.Duration, isPresent bool) {
	switch {
	case !isPresent && i.isDue():
		i.persistence = min(2*i.persistence, cooldown)
	case isPresent && !i.isPresent:
		i.startedAt = now
		if i.persistence == 0 || now-i.seenAt > cooldown {
			i.persistence = minPersistence
		}
	}
	if i.isPresent = isPresent; isPresent {
		i.seenAt = now
	}
}

// HasImbalance reports whether the next Plan needs the groups' tenants.
func (t *Tenants) HasImbalance() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t.imbalances)), func(i imbalance) bool { return i.isPresent })
}

// RecordMove starts the cooldown of a tenant that Plan has returned.
func (t *Tenants) RecordMove(now time.Duration, tenantID uint64) { t.movedAt[tenantID] = now }

// Plan returns the next moves, and applies them to cluster. Each leaves its receivers below the utilization that
// its source had, so the plans for a constant load converge.
func (t *Tenants) Plan(now time.Duration, cluster *Cluster) (moves []Move) {
	if t.imbalances == nil {
		t.imbalances, t.movedAt = map[imbalanceKey]imbalance{}, map[uint64]time.Duration{}
	}
	maps.DeleteFunc(t.movedAt, func(_ uint64, movedAt time.Duration) bool { return now-movedAt >= cooldown })
	sources := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *NodeUsage) bool { return !node.IsEligible })
	p := planner{Tenants: t, cluster: cluster}
	for _, node := range sources {
		p.meanUtilizations.addAmounts(Amounts{node.GetUtilization(Rate), node.GetUtilization(Disk)}, 1/float64(len(sources)))
	}
	for p.resource = range resourceCount {
		slices.SortStableFunc(sources, func(a, b *NodeUsage) int {
			return cmp.Compare(b.GetUtilization(p.resource), a.GetUtilization(p.resource))
		})
		for _, source := range sources {
			p.updateImbalance(now, source)
		}
		for _, source := range sources {
			moves = append(moves, p.planMovesFrom(source)...)
		}
	}
	return moves
}

// planner makes one plan.
type planner struct {
	*Tenants
	cluster          *Cluster
	resource         Resource
	meanUtilizations Amounts
}

// target is a group that can receive tenants.
type target struct {
	group *GroupUsage
	// busiest has the highest utilization among the nodes that would gain load.
	busiest *NodeUsage
	// otherRoom is how much of the other resource those nodes can take without becoming sources for it.
	otherRoom float64
}

func (p *planner) getOtherResource() Resource { return (p.resource + 1) % resourceCount }

func (p *planner) exceedsTarget(source *NodeUsage, to target, ratio float64) bool {
	utilization := source.GetUtilization(p.resource)
	return to.group != nil && utilization >= minUtilizations[p.resource] && utilization > ratio*to.busiest.GetUtilization(p.resource)
}

func (p *planner) updateImbalance(now time.Duration, source *NodeUsage) {
	key, ratio := imbalanceKey{source.ID, p.resource}, startRatio
	state := p.imbalances[key]
	if state.isDue() {
		ratio = stopRatio
	}
	to := p.findTarget(source)
	if to.group == nil { // The other nodes are busy with moves or elections, which says nothing of the balance.
		return
	}
	state.recordSample(now, p.exceedsTarget(source, to, ratio))
	p.imbalances[key] = state
}

func (p *planner) planMovesFrom(source *NodeUsage) (moves []Move) {
	state := p.imbalances[imbalanceKey{source.ID, p.resource}]
	for state.isPresent && source.moveCount < maxNodeMoves {
		to := p.findTarget(source)
		if !p.exceedsTarget(source, to, stopRatio) {
			break
		}
		move := p.chooseTenant(source, to)
		if move.Tenant == nil {
			break
		}
		move.IsDue = state.isDue()
		applyMove(move)
		moves = append(moves, move)
	}
	return moves
}

func canTakePart(group *GroupUsage) bool {
	return !slices.ContainsFunc(group.Nodes, func(node *NodeUsage) bool { return !node.IsEligible || node.moveCount >= maxNodeMoves })
}

// findTarget returns the emptiest group on the least utilized nodes, or the zero value.
func (p *planner) findTarget(source *NodeUsage) (best target) {
	commonNodes := listCommonNodes(source.groups)
	for _, group := range p.cluster.groups {
		if !canTakePart(group) || slices.Contains(group.Nodes, source) {
			continue
		}
		to := p.describeTarget(group, commonNodes)
		if to.busiest == nil || to.otherRoom < 0 {
			continue
		}
		if best.group == nil || cmp.Or(
			cmp.Compare(to.busiest.GetUtilization(p.resource), best.busiest.GetUtilization(p.resource)),
			cmp.Compare(group.Used[p.resource], best.group.Used[p.resource])) < 0 {
			best = to
		}
	}
	return best
}

// listCommonNodes returns the nodes that are in all of groups, as the only node of a zone is.
func listCommonNodes(groups []*GroupUsage) (common []*NodeUsage) {
	for index, group := range groups {
		if index == 0 {
			common = slices.Clone(group.Nodes)
		}
		common = slices.DeleteFunc(common, func(node *NodeUsage) bool { return !slices.Contains(group.Nodes, node) })
	}
	return common
}

// describeTarget leaves out commonNodes, which hold the tenant already. It returns the zero value if a node cannot receive.
func (p *planner) describeTarget(group *GroupUsage, commonNodes []*NodeUsage) target {
	to, other := target{group: group, otherRoom: math.Inf(1)}, p.getOtherResource()
	otherLimit := max(minUtilizations[other], stopRatio*p.meanUtilizations[other])
	for _, node := range group.Nodes {
		if !node.CanReceive {
			return target{}
		}
		if slices.Contains(commonNodes, node) {
			continue
		}
		to.otherRoom = min(to.otherRoom, otherLimit*node.Capacity[other]-node.Used[other])
		if to.busiest == nil || node.GetUtilization(p.resource) > to.busiest.GetUtilization(p.resource) {
			to.busiest = node
		}
	}
	return to
}

// chooseTenant returns the move that brings source or the target closest to the mean. A move interrupts its tenant,
// so it never takes one with less than half of the average use on source, which contributes little to the excess.
func (p *planner) chooseTenant(source *NodeUsage, to target) (best Move) {
	resource, mean := p.resource, p.meanUtilizations[p.resource]
	high, low, capacity := source.GetUtilization(resource), to.busiest.GetUtilization(resource), to.busiest.Capacity[resource]
	tenantCount := 0
	for _, group := range source.groups {
		tenantCount += group.TenantCount
	}
	minAmount := source.Used[resource] / float64(2*max(tenantCount, 1))
	maxAmount := (high/math.Sqrt(stopRatio) - low) * capacity
	idealAmount := max(min(high-mean, mean-low), (high-low)/4) * capacity
	bestError := math.Inf(1)
	for _, group := range source.groups {
		if !canTakePart(group) {
			continue
		}
		for _, tenant := range group.Tenants {
			amount := tenant.Used[resource]
			fits := amount >= minAmount && amount <= maxAmount && tenant.Used[p.getOtherResource()] <= to.otherRoom
			if !fits || math.Abs(amount-idealAmount) >= bestError {
				continue
			}
			if _, hasMoved := p.movedAt[tenant.ID]; !hasMoved {
				best = Move{Tenant: tenant, Source: group, Target: to.group, Resource: resource}
				bestError = math.Abs(amount - idealAmount)
			}
		}
	}
	return best
}

func applyMove(move Move) {
	move.Source.Tenants = slices.DeleteFunc(move.Source.Tenants, func(tenant *TenantUsage) bool { return tenant == move.Tenant })
	move.Source.countMove(move.Tenant, -1)
	move.Target.countMove(move.Tenant, 1)
}

func (g *GroupUsage) countMove(tenant *TenantUsage, sign float64) {
	g.Used.addAmounts(tenant.Used, sign)
	for _, node := range g.Nodes {
		node.Used.addAmounts(tenant.Used, sign)
		node.moveCount++
	}
}
