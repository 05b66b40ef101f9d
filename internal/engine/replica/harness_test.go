package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// testMember is a replica with an in-memory WAL. Its disk syncs only while stalled is false.
type testMember struct {
	cluster *testCluster
	replica *Replica

	walBytes        []byte
	records         []wal.Location
	durablePosition uint64
	stalled         bool
	isolated        bool
	uncached        bool
	cacheStart      uint64
	tickCount       int
	pendingReads    []func()

	applied []string
	errors  []error
}

type testCluster struct {
	t       *testing.T
	members map[uint64]*testMember
	inbox   [][]byte
	sent    []Message
}

var testVoters = []uint64{1, 2, 3}

func startCluster(t *testing.T) *testCluster {
	cluster := &testCluster{t: t, members: map[uint64]*testMember{}}
	for _, id := range testVoters {
		cluster.members[id] = &testMember{cluster: cluster}
		cluster.members[id].restart(id, testVoters)
	}
	return cluster
}

// startLedCluster returns a cluster that replica 1 leads.
func startLedCluster(t *testing.T) *testCluster {
	cluster := startCluster(t)
	cluster.members[1].replica.Campaign()
	cluster.deliverAll()
	if !cluster.members[1].replica.HasAppliedInheritedLog() {
		t.Fatal("replica 1 did not become the leader")
	}
	return cluster
}

// restart drops the unsynced records and replays the others.
func (m *testMember) restart(id uint64, voters []uint64) {
	m.records = slices.DeleteFunc(m.records, func(location wal.Location) bool { return location.End() > m.durablePosition })
	m.walBytes, m.applied = m.walBytes[:m.durablePosition], nil
	m.replica = New(Options{GroupID: 1, Host: m, Random: rand.New(rand.NewPCG(id, 0))}, id, voters)
	for _, location := range m.records {
		if err := m.replica.Replay(m.readRange(location), location); err != nil {
			m.cluster.t.Fatal(err)
		}
	}
	m.replica.Start()
}

func (m *testMember) readRange(location wal.Location) []byte {
	return slices.Clone(m.walBytes[location.Position:location.End()])
}

func (m *testMember) AppendRecord(header, payload []byte, _ *bufferpool.Buffer) wal.Location {
	location := wal.Location{Position: uint64(len(m.walBytes)), Length: uint32(len(header) + len(payload))}
	m.walBytes, m.records = append(append(m.walBytes, header...), payload...), append(m.records, location)
	return location
}

func (m *testMember) ReadCached(location wal.Location, destination []byte) bool {
	copy(destination, m.readRange(location))
	return !m.uncached && location.Position >= m.cacheStart
}

func (m *testMember) ReadRecords(locations []wal.Location, done func([][]byte)) {
	m.pendingReads = append(m.pendingReads, func() {
		var records [][]byte
		for _, location := range locations {
			records = append(records, m.readRange(location))
		}
		done(records)
	})
}

func (m *testMember) ReadBlocking(location wal.Location) ([]byte, error) {
	return m.readRange(location), nil
}

// FindBody takes what lies between brackets for a body.
func (m *testMember) FindBody(payload []byte) (start, end int) {
	if start, end = slices.Index(payload, '['), slices.Index(payload, ']'); start < 0 || end < start {
		return len(payload), len(payload)
	}
	return start, end + 1
}

func (m *testMember) SendMessage(message *Message) {
	m.cluster.sent = append(m.cluster.sent, *message)
	encoded := message.EncodeHeader(nil)
	for _, entry := range message.Entries {
		encoded = append(encoded, entry.Data...)
	}
	m.cluster.inbox = append(m.cluster.inbox, encoded)
}

func (m *testMember) ApplyEntry(index uint64, entry Entry, location wal.Location) {
	payload := slices.Clone(entry.Data)
	if len(payload) > 0 {
		actual := m.readRange(location.Slice(int(location.Length)-len(payload), len(payload)))
		if start, end := m.FindBody(actual); start < end && m.replica.LacksBodies(index) {
			copy(payload[start:], actual[start:end])
		}
		if !slices.Equal(actual, payload) {
			m.cluster.t.Errorf("WAL at the applied location = %q, expected %q", actual, payload)
		}
		m.applied = append(m.applied, string(payload))
	}
}

func (m *testMember) InstallSnapshot(state []byte)  { m.applied = []string{string(state)} }
func (m *testMember) HandleProgress(_, _, _ uint64) {}

// deliverAll syncs, sends and delivers until nothing is left to do.
func (c *testCluster) deliverAll() {
	for idleCount := 0; idleCount < 3; idleCount++ {
		for id := uint64(1); id <= uint64(len(c.members)); id++ {
			member := c.members[id]
			if !member.stalled {
				member.durablePosition = uint64(len(member.walBytes))
			}
			member.replica.ReleaseMessages(member.durablePosition)
			for member.replica.CanDrainBuffer() {
				location := member.replica.GetNextSummaries()
				member.replica.DrainBuffer(location, member.readRange(location))
			}
			for _, follower := range member.replica.GetFollowers() {
				member.replica.SendOutOfOrder(follower, 1<<20)
				member.replica.SendEntries(follower, 1<<20, true)
			}
		}
		for ; len(c.inbox) > 0; idleCount = 0 {
			reader := codec.NewReader(c.inbox[0])
			c.inbox = c.inbox[1:]
			var message Message
			if err := message.Decode(&reader, nil); err != nil {
				c.t.Fatal(err)
			}
			c.deliverMessage(&message)
		}
	}
}

func (c *testCluster) deliverMessage(message *Message) {
	receiver := c.members[message.To]
	if receiver.isolated || c.members[message.From].isolated || !receiver.replica.IsStarted() || !receiver.replica.VerifyHistory(message) {
		return
	}
	if snapshot, err := DecodeSnapshot(message.Context); err == nil && message.Type.String() == "MsgSnap" {
		receiver.replica.StepSnapshot(message.From, message.Term, snapshot)
	} else if err := receiver.replica.Step(message); err != nil {
		receiver.errors = append(receiver.errors, err)
	}
}

func (c *testCluster) tickReplica(id uint64, tickCount int) {
	for range tickCount {
		c.members[id].tickCount++
		c.members[id].replica.Tick(c.members[id].tickCount, false)
		c.deliverAll()
	}
}

func (c *testCluster) propose(id uint64, payloads ...string) {
	for _, payload := range payloads {
		c.members[id].replica.Propose([]byte(payload), nil, nil)
	}
	c.deliverAll()
}

func (c *testCluster) checkApplied(id uint64, expected ...string) {
	c.t.Helper()
	if actual := c.members[id].applied; !slices.Equal(actual, expected) {
		c.t.Fatalf("replica %d applied %q, expected %q", id, actual, expected)
	}
}

// addCurrentLearner adds replica 4, which desired names, and returns once it has caught up with leader 1.
func (c *testCluster) addCurrentLearner(desired []uint64) *testMember {
	leader, learner := c.members[1].replica, &testMember{cluster: c}
	c.members[4] = learner
	learner.restart(4, nil)
	leader.ProposeNextChange(desired, nil)
	c.tickReplica(1, 4*probeTicks)
	leader.OfferSnapshot(leader.CaptureSnapshot([]byte("state")))
	c.tickReplica(1, 4*probeTicks)
	return learner
}
