package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/placement"
)

const (
	tickPeriod  = 50 * time.Millisecond
	millisecond = time.Millisecond
	groupLoad   = 4 << 20
)

// cell is node 1 of three healthy nodes. Each leads two equal groups.
type cell struct {
	Leaders
	view       View
	now        time.Duration
	self, b, c *Node
}

func newCell() *cell {
	c := &cell{}
	for nodeID := range uint32(3) {
		c.view.Nodes = append(c.view.Nodes, &Node{
			NodeLoad:  placement.NodeLoad{NodeID: nodeID + 1, Load: 2 * groupLoad, LeaderCount: 2},
			DiskDelay: millisecond, CommitDelay: 4 * millisecond, PathDelay: 4 * millisecond,
			IsAvailable: true, IsStable: true,
		})
	}
	c.self, c.b, c.c = c.view.Nodes[0], c.view.Nodes[1], c.view.Nodes[2]
	c.view.Self = c.self
	for groupID := range uint32(2) {
		successors := []Successor{{Node: c.b}, {Node: c.c}}
		c.view.Groups = append(c.view.Groups, Group{ID: groupID + 1, Voters: c.view.Nodes, Successors: successors, Load: groupLoad})
	}
	return c
}

// waitForTransfer returns the first transfer within timeout, or the zero Transfer.
func (c *cell) waitForTransfer(timeout time.Duration) Transfer {
	for deadline := c.now + timeout; c.now < deadline; {
		c.now += tickPeriod
		if transfers := c.Tick(c.now, tickPeriod, &c.view); len(transfers) > 0 {
			return transfers[0]
		}
	}
	return Transfer{}
}

func (c *cell) removeLeadershipsOfB() { c.b.Load, c.b.LeaderCount, c.b.CommitDelay = 0, 0, 0 }

func (c *cell) slowDisks(delay time.Duration, nodes ...*Node) {
	for _, node := range nodes {
		node.DiskDelay = delay
	}
}

func TestFirstTransfer(t *testing.T) {
	const slowDisk = 150 * millisecond
	for _, test := range []struct {
		name                 string
		prepare              func(c *cell)
		expected             Transfer
		expectedMilliseconds int64
	}{
		{name: "healthy", prepare: func(*cell) {}},
		{"slow disk", func(c *cell) { c.slowDisks(slowDisk, c.self) }, Transfer{2, 2, CauseSlow}, 600},
		{"slow commits", func(c *cell) { c.self.CommitDelay = 16 * millisecond }, Transfer{2, 2, CauseSlow}, 2500},
		{"slow link, which is in every path", func(c *cell) {
			c.self.CommitDelay, c.b.PathDelay, c.c.PathDelay = 32*millisecond, 32*millisecond, 32*millisecond
		}, Transfer{2, 2, CauseSlow}, 1250},
		{"busiest group first", func(c *cell) {
			c.slowDisks(slowDisk, c.self)
			c.view.Groups[0].Load++
		}, Transfer{1, 2, CauseSlow}, 600},
		{name: "below the limit", prepare: func(c *cell) { c.self.CommitDelay = 7 * millisecond }},
		{name: "all disks slow", prepare: func(c *cell) { c.slowDisks(slowDisk, c.view.Nodes...) }},
		{name: "two disks slow", prepare: func(c *cell) { c.slowDisks(slowDisk, c.self, c.c) }},
		{name: "slow disk that the quorum needs", prepare: func(c *cell) {
			c.slowDisks(slowDisk, c.self)
			c.c.IsAvailable = false
		}},
		{"slow disk that one group's quorum needs", func(c *cell) {
			c.slowDisks(slowDisk, c.self)
			c.view.Groups[1].Voters = []*Node{c.self, c.b, {}}
		}, Transfer{1, 2, CauseSlow}, 600},
		{name: "slow commits of a dominant group", prepare: func(c *cell) {
			c.self.CommitDelay, c.view.Groups = slowDisk, c.view.Groups[:1]
			c.view.Groups[0].Load = 10 * groupLoad
		}},
		{"slow disk under a dominant group", func(c *cell) {
			c.slowDisks(slowDisk, c.self)
			c.view.Groups[0].Load = 10 * groupLoad
		}, Transfer{1, 2, CauseSlow}, 600},
		{"stopping beside slow disks", func(c *cell) {
			c.slowDisks(slowDisk, c.b, c.c)
			c.self.IsAvailable = false
		}, Transfer{1, 2, CauseUnavailable}, 50},
		{"leaving", func(c *cell) { c.view.Groups[1].IsLeaving = true }, Transfer{2, 2, CauseLeaving}, 50},
		{name: "leaving with its successor", prepare: func(c *cell) {
			c.view.Groups[1].IsLeaving, c.view.Groups[1].Successors = true, []Successor{{c.b, true}}
		}},
		{name: "leaving beside misaddressed nodes", prepare: func(c *cell) {
			c.view.Groups[1].IsLeaving, c.b.IsMisaddressed, c.c.IsMisaddressed = true, true, true
		}},
		{name: "slow disk whose only successor in a joint configuration is as slow", prepare: func(c *cell) {
			other := &Node{DiskDelay: slowDisk, IsAvailable: true}
			c.slowDisks(slowDisk, c.self)
			c.view.Groups = []Group{{Voters: []*Node{c.self, c.b, c.c, other}, Successors: []Successor{{Node: other}}}}
		}},
		{name: "idle peer that is leaving", prepare: func(c *cell) {
			c.removeLeadershipsOfB()
			c.view.Groups[0].Successors[0].IsLeaving, c.view.Groups[1].Successors[0].IsLeaving = true, true
		}},
		{"idle peer", (*cell).removeLeadershipsOfB, Transfer{1, 2, CauseLoad}, 2000},
		{name: "idle peer that is excluded", prepare: func(c *cell) {
			c.removeLeadershipsOfB()
			c.b.IsStable = false
		}},
		{name: "idle peer that is misaddressed", prepare: func(c *cell) {
			c.removeLeadershipsOfB()
			c.b.IsMisaddressed = true
		}},
		{name: "idle peer behind a slow link", prepare: func(c *cell) {
			c.removeLeadershipsOfB()
			c.b.PathDelay = 30 * millisecond
		}},
	} {
		c := newCell()
		test.prepare(c)
		actual := c.waitForTransfer(time.Minute)
		if actual != test.expected || actual != (Transfer{}) && c.now.Milliseconds() != test.expectedMilliseconds {
			t.Errorf("%s: transfer = %v at %v, expected %v at %d ms", test.name, actual, c.now, test.expected, test.expectedMilliseconds)
		}
	}
}

func TestBriefConditionsCauseNoTransfer(t *testing.T) {
	for name, setCondition := range map[string]func(c *cell, isBrief bool){
		"stalls": func(c *cell, isStalled bool) {
			c.self.DiskDelay = map[bool]time.Duration{true: 100 * millisecond}[isStalled]
		},
		"bursts": func(c *cell, isBurst bool) { c.b.Load = map[bool]uint64{false: 2 * groupLoad}[isBurst] },
		"recoveries of a slow peer": func(c *cell, isSlow bool) {
			c.removeLeadershipsOfB()
			c.b.DiskDelay = map[bool]time.Duration{true: time.Second}[isSlow]
		},
	} {
		c := newCell()
		for range 50 {
			setCondition(c, true)
			during := c.waitForTransfer(400 * millisecond)
			setCondition(c, false)
			if after := c.waitForTransfer(2300 * millisecond); during != (Transfer{}) || after != (Transfer{}) {
				t.Fatalf("%s: transfers = %v and %v at %v, expected none", name, during, after, c.now)
			}
		}
	}
}

func TestExclusionDoublesUpToItsLimitAndResetsAfterAHealthyPeriod(t *testing.T) {
	c := newCell()
	measureExclusion := func() int {
		c.self.DiskDelay = time.Second
		c.waitForTransfer(time.Minute)
		c.self.DiskDelay = 0
		startTime := c.now
		for c.IsExcluded(c.now) {
			c.waitForTransfer(time.Second)
		}
		return int((c.now - startTime).Seconds())
	}
	var actual []int
	for range 8 {
		actual = append(actual, measureExclusion())
	}
	c.now += maxExclusion
	actual = append(actual, measureExclusion())
	if expected := []int{8, 16, 32, 64, 128, 256, 480, 480, 8}; !slices.Equal(actual, expected) {
		t.Fatalf("exclusions in seconds = %v, expected %v", actual, expected)
	}
}

func TestChooseSuccessorRanksDefects(t *testing.T) {
	// Each defect outweighs all later ones.
	defects := []func(*Successor){
		func(s *Successor) { s.IsAvailable = false },
		func(s *Successor) { s.IsMisaddressed = true },
		func(s *Successor) { s.DiskDelay = 25 * millisecond },
		func(s *Successor) { s.IsLeaving = true },
		func(s *Successor) { s.IsStable = false },
		func(s *Successor) { s.LeaderCount++ },
	}
	for index, addDefect := range defects {
		successors := newCell().view.Groups[0].Successors
		addDefect(&successors[0])
		for _, addLaterDefect := range defects[index+1:] {
			addLaterDefect(&successors[1])
		}
		if actual, exists := ChooseSuccessor(successors); !exists || actual != successors[1] {
			t.Errorf("defect %d: successor = %+v, expected node 3", index, actual.Node)
		}
	}
}

func TestLeavingNodeWaitsForAHealthySuccessor(t *testing.T) {
	c := newCell()
	c.slowDisks(time.Second, c.b)
	c.waitForTransfer(time.Second)
	c.view.Groups[0].IsLeaving, c.view.Groups[0].Successors = true, []Successor{{Node: c.b}}
	if actual := c.waitForTransfer(time.Minute); actual != (Transfer{}) {
		t.Fatalf("transfer = %v, expected none", actual)
	}
}

func TestWriteBacklogStartsAllTransfersOfASlowNodeAtOnce(t *testing.T) {
	for _, test := range []struct {
		isBacklogged, arePeersSlow bool
		expectedCount              int
		expectedTime               time.Duration
	}{{false, false, 2, 600 * millisecond}, {true, false, 2, tickPeriod}, {true, true, 0, time.Minute}} {
		c := newCell()
		c.view.IsFallingBehind, c.view.IsBacklogged = true, test.isBacklogged
		if c.slowDisks(150*millisecond, c.self); test.arePeersSlow {
			c.slowDisks(150*millisecond, c.b, c.c)
		}
		var actual []Transfer
		for len(actual) == 0 && c.now < time.Minute {
			c.now += tickPeriod
			actual = c.Tick(c.now, tickPeriod, &c.view)
		}
		if len(actual) != test.expectedCount || c.now != test.expectedTime || len(actual) == 2 && actual[0].NodeID == actual[1].NodeID {
			t.Errorf("%+v: transfers = %v at %v, expected each to another node", test, actual, c.now)
		}
	}
}

func TestPlannedTransfersStopWhenOnlyTheirSuccessorHasASlowFlush(t *testing.T) {
	for _, isSelfSlow := range []bool{false, true} {
		c := newCell()
		c.removeLeadershipsOfB()
		c.self.Load, c.self.LeaderCount, c.c.Load, c.c.LeaderCount = 20*groupLoad, 20, 20*groupLoad, 20
		for groupID := uint32(3); groupID <= 20; groupID++ {
			group := c.view.Groups[0]
			group.ID = groupID
			c.view.Groups = append(c.view.Groups, group)
		}
		if first := c.waitForTransfer(time.Minute); first.Cause != CauseLoad {
			t.Fatalf("first transfer = %v, expected one for load", first)
		}
		c.b.HasSlowFlush, c.self.HasSlowFlush = true, isSelfSlow
		if actual := c.waitForTransfer(time.Minute); (actual.NodeID == c.b.NodeID) != isSelfSlow {
			t.Errorf("isSelfSlow=%t: next transfer = %v, expected one to node 2 only from a disk that is slow too", isSelfSlow, actual)
		}
	}
}

func TestNodeThatEveryCommitNeedsGetsLoadDespiteItsSlowFlushes(t *testing.T) {
	c := newCell()
	c.removeLeadershipsOfB()
	c.b.HasSlowFlush = true
	if actual := c.waitForTransfer(5 * time.Second); actual != (Transfer{}) {
		t.Fatalf("transfer = %+v beside a healthy third node, expected none", actual)
	}
	c.slowDisks(150*millisecond, c.c)
	if actual := c.waitForTransfer(5 * time.Second); actual.NodeID != c.b.NodeID || actual.Cause != CauseLoad {
		t.Fatalf("transfer = %+v beside a slow third node, expected one to node 2 for load", actual)
	}
}

func TestOnlyAStallExcludesANodeThatEveryCommitNeeds(t *testing.T) {
	c := newCell()
	c.view.Groups[0].Successors, c.view.Groups[1].Successors = nil, nil
	c.slowDisks(150*millisecond, c.self)
	c.waitForTransfer(time.Second)
	c.slowDisks(millisecond, c.self)
	wasExcluded := c.IsExcluded(c.now)
	c.slowDisks(150*millisecond, c.c)
	if c.waitForTransfer(time.Second); !wasExcluded || c.IsExcluded(c.now) {
		t.Fatalf("IsExcluded = %t before and %t after another node turned slow, expected true and false", wasExcluded, c.IsExcluded(c.now))
	}
	if c.Exclude(c.now); !c.IsExcluded(c.now) {
		t.Fatal("IsExcluded = false after a stall, expected true")
	}
}

func TestGroupThatSendsASnapshotIsNotTransferredForLoad(t *testing.T) {
	for sendingIndex, expected := range []Transfer{{2, 2, CauseLoad}, {1, 2, CauseLoad}} {
		c := newCell()
		c.removeLeadershipsOfB()
		c.view.Groups[sendingIndex].IsSendingSnapshot = true
		if actual := c.waitForTransfer(5 * time.Second); actual != expected {
			t.Errorf("transfer = %+v, expected %+v", actual, expected)
		}
	}
}
