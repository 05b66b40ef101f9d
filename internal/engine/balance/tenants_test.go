package balance

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	planInterval = 4 * time.Second // A measurement with moves, and one in which they settle.
	nodeRate     = 64e6
	diskBytes    = 1e12
)

// model is a cluster of cells, whose moves end at once. Group g is in cell g % cellCount.
type model struct {
	Tenants
	cellCount int
	groups    [][]*TenantUsage
	noise     float64
	random    *rand.Rand
	now       time.Duration
	moved     []*TenantUsage
	adjust    func(*Cluster)
}

// newModel gives each cell equal tenants that use a third of its capacity.
func newModel(cellCount, groupCount, tenantCount int) *model {
	m := &model{cellCount: cellCount, groups: make([][]*TenantUsage, groupCount), random: rand.New(rand.NewPCG(1, 2))}
	share := float64(cellCount) / float64(3*tenantCount)
	for index := range tenantCount {
		tenant := &TenantUsage{ID: uint64(index), Used: Amounts{nodeRate * share, diskBytes * share}}
		m.groups[index%groupCount] = append(m.groups[index%groupCount], tenant)
	}
	return m
}

func (m *model) listCellTenants(cellIndex int) (tenants []*TenantUsage) {
	for index := cellIndex; index < len(m.groups); index += m.cellCount {
		tenants = append(tenants, m.groups[index]...)
	}
	return tenants
}

func (m *model) scaleCell(cellIndex int, resource Resource, factor float64) {
	for _, tenant := range m.listCellTenants(cellIndex) {
		tenant.Used[resource] *= factor
	}
}

func (m *model) measureCluster() *Cluster {
	cluster := &Cluster{}
	for nodeID := range uint32(3 * m.cellCount) {
		cluster.Nodes = append(cluster.Nodes, &NodeUsage{ID: nodeID, Capacity: Amounts{nodeRate, diskBytes}, IsEligible: true, CanReceive: true})
	}
	for index, tenants := range m.groups {
		group := &GroupUsage{ID: uint32(index), Nodes: cluster.Nodes[index%m.cellCount*3:][:3], TenantCount: len(tenants)}
		for _, tenant := range tenants {
			group.Used.addAmounts(tenant.Used, 1)
		}
		group.Used[Rate] *= 1 + m.noise*m.random.NormFloat64()
		group.Tenants = slices.Clone(tenants)
		cluster.AddGroup(group)
	}
	if m.adjust != nil {
		m.adjust(cluster)
	}
	return cluster
}

// countMoves runs the model for duration.
func (m *model) countMoves(duration time.Duration) int {
	previousCount := len(m.moved)
	for end := m.now + duration; m.now < end; m.now += planInterval {
		for _, move := range m.Plan(m.now, m.measureCluster()) {
			if move.IsDue {
				m.RecordMove(m.now, move.Tenant.ID)
				m.groups[move.Source.ID] = slices.DeleteFunc(m.groups[move.Source.ID], func(t *TenantUsage) bool { return t == move.Tenant })
				m.groups[move.Target.ID] = append(m.groups[move.Target.ID], move.Tenant)
				m.moved = append(m.moved, move.Tenant)
			}
		}
	}
	return len(m.moved) - previousCount
}

// getDeviation returns the largest relative distance of a node's use from the mean.
func (m *model) getDeviation(resource Resource) (deviation float64) {
	m.noise = 0
	nodes, mean := m.measureCluster().Nodes, 0.0
	for _, node := range nodes {
		mean += node.Used[resource] / float64(len(nodes))
	}
	for _, node := range nodes {
		deviation = max(deviation, math.Abs(node.Used[resource]/mean-1))
	}
	return deviation
}

func TestCellWithHalfOfAllWritesIsBalancedWithinFiveMinutes(t *testing.T) {
	for _, test := range []struct {
		cellCount, groupCount, tenantCount int
		zipfExponent                       float64
	}{{4, 64, 3000, 0}, {4, 64, 3000, 0.7}, {32, 1024, 30_000, 0}, {32, 1024, 30_000, 0.6}} {
		if testing.Short() && test.cellCount > 4 {
			continue
		}
		m := newModel(test.cellCount, test.groupCount, test.tenantCount)
		hot := m.listCellTenants(0)
		for index, rank := range m.random.Perm(len(hot)) {
			quantile := (float64(rank) + 0.5) / float64(len(hot))
			hot[index].Used[Rate] *= (1 - test.zipfExponent) * math.Pow(quantile, -test.zipfExponent)
		}
		m.scaleCell(0, Rate, float64(test.cellCount-1))
		m.noise = 0.05
		earlyCount, moveCount, lateCount := m.countMoves(minPersistence), m.countMoves(4*time.Minute), m.countMoves(5*time.Minute)
		deviation := m.getDeviation(Rate)
		t.Logf("%+v: %d moves, deviation %.3f", test, moveCount, deviation)
		if earlyCount+lateCount > 0 || deviation > 0.2 {
			t.Errorf("%+v: %d early and %d late moves, and a deviation of %.3f, expected none and at most 0.2", test, earlyCount, lateCount, deviation)
		}
	}
}

func TestFullDisksAreBalanced(t *testing.T) {
	m := newModel(4, 16, 400)
	for _, tenant := range m.listCellTenants(0)[:10] {
		tenant.Used[Disk] *= 15
	}
	if m.countMoves(5 * time.Minute); m.measureCluster().Nodes[0].GetUtilization(Disk) > minUtilizations[Disk] {
		t.Fatalf("the disk is still above %v after %d moves", minUtilizations[Disk], len(m.moved))
	}
}

func TestConditionsThatCauseNoMove(t *testing.T) {
	heatWith := func(adjust func(*Cluster)) func(*model) {
		return func(m *model) {
			m.scaleCell(0, Rate, 2)
			m.adjust = adjust
		}
	}
	for name, prepare := range map[string]func(*model){
		"below startRatio": func(m *model) { m.scaleCell(0, Rate, 1.15) },
		"light load": func(m *model) {
			m.scaleCell(0, Rate, 0.25)
			m.scaleCell(1, Rate, 0)
		},
		"one flood beside quiet tenants": func(m *model) { m.groups[0][0].Used[Rate] = nodeRate / 2 },
		"unhealthy source":               heatWith(func(c *Cluster) { c.Nodes[0].IsEligible = false }),
		"unhealthy target":               heatWith(func(c *Cluster) { c.Nodes[3].IsEligible = false }),
		"target without space":           heatWith(func(c *Cluster) { c.Nodes[3].CanReceive = false }),
		"target with the fuller disk":    heatWith(func(c *Cluster) { c.Nodes[3].Used[Disk] *= 2 }),
	} {
		m := newModel(2, 8, 200)
		prepare(m)
		if moveCount := m.countMoves(10 * time.Minute); moveCount > 0 {
			t.Errorf("%s: %d moves, expected none", name, moveCount)
		}
	}
}

func TestLoadThatAlternatesBetweenCellsSoonCausesNoMove(t *testing.T) {
	m := newModel(2, 8, 200)
	var moveCounts []int
	for index := range 60 {
		tenants := m.listCellTenants(index % 2)
		m.scaleCell(index%2, Rate, 2)
		moveCounts = append(moveCounts, m.countMoves(3*time.Minute))
		for _, tenant := range tenants {
			tenant.Used[Rate] /= 2
		}
	}
	if moveCounts[0] == 0 || slices.Max(moveCounts[10:]) > 0 {
		t.Fatalf("move counts = %v, expected some at first and none after 10 periods", moveCounts)
	}
}

func TestTenantMovesOncePerCooldown(t *testing.T) {
	m := newModel(2, 2, 4)
	for index := range 4 {
		m.adjust = func(c *Cluster) { c.Nodes[index%2*3].Capacity[Rate] /= 10 }
		m.countMoves(5 * time.Minute)
	}
	slices.SortFunc(m.moved, func(a, b *TenantUsage) int { return cmp.Compare(a.ID, b.ID) })
	if moveCount := len(m.moved); moveCount == 0 || len(slices.Compact(m.moved)) != moveCount {
		t.Fatalf("%d moves, expected at least one and no tenant twice", moveCount)
	}
}

func TestNodesOfOneZoneAreBalancedBesideZonesOfOneNode(t *testing.T) {
	cluster := &Cluster{}
	for nodeID := range uint32(4) {
		cluster.Nodes = append(cluster.Nodes, &NodeUsage{ID: nodeID, Capacity: Amounts{10, 10}, IsEligible: true, CanReceive: true})
	}
	tenants := []*TenantUsage{{ID: 1, Used: Amounts{Rate: 2}}, {ID: 2, Used: Amounts{Rate: 2}}}
	cluster.AddGroup(&GroupUsage{ID: 1, Nodes: cluster.Nodes[:3], Used: Amounts{Rate: 4}, TenantCount: 2, Tenants: tenants})
	cluster.AddGroup(&GroupUsage{ID: 2, Nodes: cluster.Nodes[1:]})
	if moves := new(Tenants).Plan(0, cluster); len(moves) != 1 {
		t.Fatalf("moves = %+v, expected one", moves)
	}
}
