package clock

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

const (
	startTime = 1767225600 * time.Second
	year      = 365 * 24 * time.Hour
)

type testCluster struct {
	t     *testing.T
	now   time.Duration
	nodes []*testNode
}

type testNode struct {
	cluster         *testCluster
	startedAt, skew time.Duration
	clock           *Clock
}

func (n *testNode) Now() time.Duration { return n.cluster.now - n.startedAt }
func (n *testNode) UnixNano() int64    { return int64(startTime + n.cluster.now + n.skew) }

func (n *testNode) restartNode() {
	n.startedAt = n.cluster.now
	n.clock = New(n)
}

func startCluster(t *testing.T, skews ...time.Duration) *testCluster {
	c := &testCluster{t: t}
	for index, skew := range skews {
		c.nodes = append(c.nodes, &testNode{cluster: c, skew: skew})
		c.nodes[index].restartNode()
	}
	c.exchangeReadings(0)
	return c
}

func (c *testCluster) setSkews(skews ...time.Duration) {
	for index, skew := range skews {
		c.nodes[index].skew = skew
	}
}

func (c *testCluster) exchangeReadings(delay time.Duration) {
	for _, receiver := range c.nodes {
		for index, sender := range c.nodes {
			if sender != receiver {
				wallTime, clusterTime := sender.UnixNano(), sender.clock.GetAnnouncedTime()
				receiver.clock.ObservePeer(uint32(index), wallTime-int64(delay), clusterTime-int64(delay))
			}
		}
		receiver.clock.Update(len(c.nodes) == 1)
	}
}

// checkError runs for duration, and checks the error of every node's time in each second.
func (c *testCluster) checkError(duration, expected time.Duration) {
	c.t.Helper()
	for end := c.now + duration; c.now < end; c.now += time.Second {
		c.exchangeReadings(0)
		for index, node := range c.nodes {
			if actual := time.Duration(node.clock.UnixNano()) - startTime - c.now; actual != expected {
				c.t.Fatalf("error of node %d at %v = %v, expected %v", index, c.now, actual, expected)
			}
		}
	}
}

func TestOneWrongClockNeverChangesTheTime(t *testing.T) {
	for _, skew := range []time.Duration{year, -year} {
		c := startCluster(t, skew, 0, 0)
		c.checkError(2*SettleTime, 0)
		c.nodes[0].restartNode()
		c.checkError(2*SettleTime, 0)
		if actual := c.nodes[0].clock.GetSkew(); actual != skew {
			t.Errorf("GetSkew = %v, expected %v", actual, skew)
		}
	}
}

func TestBriefJumpOfAllClocksIsIgnoredAcrossARollingRestart(t *testing.T) {
	c := startCluster(t, 0, 0, 0)
	c.setSkews(year, year, year)
	for _, node := range c.nodes {
		node.restartNode()
		c.checkError(time.Minute, 0)
	}
	c.setSkews(0, 0, 0)
	c.checkError(2*SettleTime, 0)
	c.setSkews(-year, -year, -year)
	c.checkError(SettleTime, 0)
}

func TestLastingJumpIsFollowed(t *testing.T) {
	for _, skews := range [][]time.Duration{{-year}, {-year, -year, -year}} {
		c := startCluster(t, skews...)
		c.setSkews(make([]time.Duration, len(skews))...)
		c.checkError(SettleTime, -year)
		c.checkError(time.Minute, 0)
	}
}

func TestCorrectionOfAClusterThatStartedAheadAppliesAtOnce(t *testing.T) {
	c := startCluster(t, year, year, year)
	c.checkError(time.Minute, year)
	c.setSkews(0, 0, 0)
	c.checkError(2*SettleTime, 0)
}

func TestDelayedReadingsDoNotSetTheTimeBack(t *testing.T) {
	c := startCluster(t, 0, 0, 0)
	c.exchangeReadings(time.Hour)
	if actual := time.Duration(c.nodes[0].clock.UnixNano()); actual != startTime {
		t.Errorf("time = %v, expected %v", actual, startTime)
	}
	c.checkError(time.Minute, 0)
}

func TestIsolatedNodeDoesNotTrustItsOwnClock(t *testing.T) {
	c := startCluster(t, year, 0, 0)
	for ; c.now < 2*SettleTime; c.now += time.Second {
		c.nodes[0].clock.Update(false)
	}
	if actual, expected := time.Duration(c.nodes[0].clock.UnixNano()), startTime+c.now; actual != expected {
		t.Errorf("time = %v, expected %v", actual, expected)
	}
}

func TestCorrectionOfAClusterThatStartedBeforeItsLastCommitAppliesAtOnce(t *testing.T) {
	c := startCluster(t, -year, -year, -year)
	for _, node := range c.nodes {
		node.clock.ObserveCommitTime(int64(startTime))
	}
	c.checkError(time.Minute, -year)
	c.setSkews(0, 0, 0)
	c.checkError(time.Minute, 0)
}

func TestLastCommitDecidesBetweenTheClocksOfTwoStartingNodes(t *testing.T) {
	for _, skew := range []time.Duration{-year, -time.Hour, year} {
		c := startCluster(t, 0, skew)
		for _, node := range c.nodes {
			node.clock.ObserveCommitTime(int64(startTime - time.Minute))
		}
		c.checkError(time.Minute, 0)
	}
}

func TestOneOfTwoStartingNodesWhoseClockIsSlightlyBehindDoesNotDecideTheTime(t *testing.T) {
	c := startCluster(t, 0, -5*time.Minute)
	c.nodes[0].clock.ObserveCommitTime(int64(startTime - time.Hour))
	c.exchangeReadings(0)
	actual := time.Duration(c.nodes[0].clock.UnixNano()) - startTime
	knownissue.ExpectFailure(t, "one-slow-clock-decides-time-of-two-nodes", actual != 0, "error of the time = %v, expected 0", actual)
}

func TestNodeThatMissedACorrectionFollowsItsPeers(t *testing.T) {
	c := startCluster(t, year, year, year)
	allNodes := c.nodes
	c.nodes = allNodes[1:]
	c.setSkews(0, 0)
	c.checkError(2*SettleTime, 0)
	c.nodes = allNodes
	c.setSkews(0)
	c.exchangeReadings(0)
	if actual := c.nodes[0].clock.GetSkew(); actual != 0 {
		t.Errorf("GetSkew = %v, expected 0", actual)
	}
}
