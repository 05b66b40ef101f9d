package peers

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
)

// testNetwork connects nodes 1 to 3. Group 1 has one replica, on node 2. A replica's ID is that of its node.
type testNetwork struct {
	t     *testing.T
	loop  *eventloop.Manual
	nodes map[uint32]*testNode
}

// testNode is the Host and Transport of a Set.
type testNode struct {
	transport.Transport
	network *testNetwork
	id      uint32
	sets    []*Set
	set     *Set // The first of sets.

	sentFrames [][]byte
	payloads   []string
	hasBacklog bool
	// maxQueueBytes, unless 0, is the size of a send queue that holds sentFrames.
	maxQueueBytes int
	// respond answers each request. Without it, none is answered.
	respond func(Responder)
}

func startNetwork(t *testing.T) *testNetwork {
	network := &testNetwork{t: t, loop: eventloop.NewManual(), nodes: map[uint32]*testNode{}}
	for nodeID := range uint32(3) {
		network.startNode(nodeID+1, storage.Boot{ID: uint64(nodeID + 10), Number: 1})
	}
	return network
}

func (network *testNetwork) startNode(nodeID uint32, boots ...storage.Boot) {
	network.startShardedNode(nodeID, 1, boots...)
}

func (network *testNetwork) startShardedNode(nodeID uint32, shardCount int, boots ...storage.Boot) {
	n, state := &testNode{network: network, id: nodeID}, metadata.NewState()
	state.Restore(&metadatapb.Cluster{Groups: []*metadatapb.Group{{}, {Id: 1, MemberReplicas: []uint64{2}}}})
	configs := slices.Repeat([]Config{{
		NodeID: nodeID, Host: n, Loop: network.loop, Transport: n, Marks: rollback.NewWitnessExchange(1, boots), Metadata: state,
		Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler), ScanEntry: func(*groupstate.Scan, []byte) {},
	}}, shardCount)
	for index := 1; index < shardCount; index++ {
		configs[index].Host = shardHost{n, index}
	}
	n.sets = NewSets(configs...)
	n.set = n.sets[0]
	network.nodes[nodeID] = n
}

func (network *testNetwork) connectNodes(dialerID, acceptorID uint32) {
	network.nodes[dialerID].set.HandleConnect(acceptorID)
	network.loop.Advance(time.Millisecond)
}

func (n *testNode) Send(nodeID uint32, _ transport.Class, parts [][]byte, _ ...*bufferpool.Buffer) {
	frame := bytes.Join(parts, nil)
	n.sentFrames = append(n.sentFrames, frame)
	n.network.loop.Post(func() { n.network.nodes[nodeID].receiveFrame(n.id, frame) })
}

func (n *testNode) HasBacklog(uint32, transport.Class) bool {
	return n.hasBacklog || n.maxQueueBytes > 0 && n.countSentBytes() >= n.maxQueueBytes/2
}

func (n *testNode) countSentBytes() (sum int) {
	for _, frame := range n.sentFrames {
		sum += len(frame)
	}
	return sum
}

func (n *testNode) receiveFrame(nodeID uint32, data []byte) {
	frame := bufferpool.Wrap(data)
	loopMask := n.set.PrepareFrame(frame)
	for index := range n.sets {
		if loopMask&(1<<index) != 0 {
			n.set.HandleFrame(index, nodeID, frame)
		}
	}
}

func (n *testNode) HandleMessage(message *replica.Message) {
	n.payloads = append(n.payloads, string(message.Entries[0].Data))
}

func (n *testNode) HandleRequest(_ uint32, _ *peerpb.Request, respond Responder) {
	if n.respond != nil {
		n.respond(respond)
	}
}

func (n *testNode) GetSender(int) transport.Sender { return n }
func (n *testNode) FindRequestShard(request *peerpb.Request) int {
	return n.GetShardIndex(request.GroupId)
}
func (n *testNode) GetShardIndex(groupID uint32) int                           { return int(groupID) % len(n.sets) }
func (n *testNode) HandleStatus(*Peer, *peerpb.Status, rollback.WitnessChange) {}
func (n *testNode) HandleEnvelope(uint32, *peerpb.Envelope)                    {}
func (n *testNode) HandleDisconnect(uint32)                                    {}
func (n *testNode) CompleteStatus(*peerpb.Status)                              {}
func (n *testNode) GetLeader(uint32) uint32                                    { return 0 }
func (n *testNode) GetMaxPageBytes() int                                       { return 8 << 20 }
func (n *testNode) HasMetadataReplica() bool                                   { return false }
func (n *testNode) HandleFatalError(err error)                                 { n.network.t.Fatal(err) }

// sendPayloads sends each payload in its own message to node 2, and returns the frames.
func (n *testNode) sendPayloads(payloads ...string) [][]byte {
	n.sentFrames = nil
	for _, payload := range payloads {
		n.set.SendMessage(&replica.Message{Type: raftpb.MsgApp, To: 2, Term: 1, Entries: []replica.Entry{{Data: []byte(payload)}}})
	}
	n.set.FlushOutboxes()
	n.network.loop.Advance(time.Millisecond)
	return n.sentFrames
}

func TestMessagesOfOneBatchShareAFrame(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	expected := []string{"small", string(make([]byte, 2*maxInlineBytes)), "last"}
	if frames := network.nodes[1].sendPayloads(expected...); len(frames) != 1 || !slices.Equal(network.nodes[2].payloads, expected) {
		t.Fatalf("%d frames carried %q, expected one with %q", len(frames), network.nodes[2].payloads, expected)
	}
}

func TestMessagesPassOnlyBetweenAdmittedBoots(t *testing.T) {
	network := startNetwork(t)
	if frames := network.nodes[1].sendPayloads("early"); len(frames) > 0 {
		t.Fatal("a Raft frame was sent before the receiver had returned its mark")
	}
	network.connectNodes(1, 2)
	delayed := network.nodes[1].sendPayloads("first boot")[0]
	network.startNode(1, storage.Boot{ID: 10, Number: 1}, storage.Boot{ID: 20, Number: 2})
	network.connectNodes(1, 2)
	network.nodes[2].receiveFrame(1, delayed)
	network.nodes[1].sendPayloads("second boot")
	if actual, expected := network.nodes[2].payloads, []string{"first boot", "second boot"}; !slices.Equal(actual, expected) {
		t.Fatalf("payloads = %q, expected %q", actual, expected)
	}
}

func TestCallLeaderFollowsARedirect(t *testing.T) {
	network := startNetwork(t)
	network.nodes[2].respond = func(respond Responder) {
		respond(nil, &fairlogv1.Failure{Reason: fairlogv1.Reason_NOT_LEADER, LeaderNodeId: 3})
	}
	network.nodes[3].respond = func(respond Responder) { respond(&peerpb.Response{Version: 7}, nil) }
	var leaderNodeID uint32
	var version uint64
	network.nodes[1].set.CallLeader(&peerpb.Request{GroupId: 1}, time.Second, func(nodeID uint32, response *peerpb.Response) {
		leaderNodeID, version = nodeID, response.Version
	})
	if network.loop.Advance(time.Second); leaderNodeID != 3 || version != 7 {
		t.Fatalf("node %d answered with version %d, expected node 3 and version 7", leaderNodeID, version)
	}
}

func TestLateTimeoutKeepsTheLeaderThatAnotherCallHasFound(t *testing.T) {
	network := startNetwork(t)
	set, leaderNodeID := network.nodes[1].set, uint32(0)
	callLeader := func() {
		set.CallLeader(&peerpb.Request{GroupId: 1}, network.loop.Now()+time.Second, func(nodeID uint32, _ *peerpb.Response) { leaderNodeID = nodeID })
		network.loop.Advance(100 * time.Millisecond)
	}
	callLeader() // Node 2 does not answer it.
	network.nodes[2].respond = func(respond Responder) {
		respond(nil, &fairlogv1.Failure{Reason: fairlogv1.Reason_NOT_LEADER, LeaderNodeId: 3})
	}
	network.nodes[3].respond = func(respond Responder) { respond(nil, nil) }
	callLeader()
	network.nodes[2].respond = nil
	set.ExpireCalls(time.Minute)
	if callLeader(); leaderNodeID != 3 {
		t.Fatalf("the last answer or timeout was from node %d, expected node 3", leaderNodeID)
	}
}

func TestOnlyARepeatableCallEndsWhenItsCalleeRestarts(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	set, methods := network.nodes[1].set, []peerpb.Request_Method{peerpb.Request_FETCH_RECORDS, peerpb.Request_CHANGE_METADATA}
	var timedOut []peerpb.Request_Method
	for _, method := range methods {
		set.Call(2, &peerpb.Request{Method: method}, time.Minute, func(response *peerpb.Response) {
			if response.Failure.GetOutcome() == fairlogv1.Outcome_UNKNOWN {
				timedOut = append(timedOut, method)
			}
		})
	}
	network.startNode(2, storage.Boot{ID: 11, Number: 1}, storage.Boot{ID: 21, Number: 2})
	network.connectNodes(2, 1)
	for index, now := range []time.Duration{time.Second, 2 * time.Minute} {
		if set.ExpireCalls(now); !slices.Equal(timedOut, methods[:index+1]) {
			t.Fatalf("ended calls at %v = %v, expected %v", now, timedOut, methods[:index+1])
		}
	}
}

func TestMetadataAboveTheFrameLimitIsSentInParts(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	source, expected := network.nodes[2], bytes.Repeat([]byte{7}, transport.MaxFrameBytes+1<<20)
	source.respond = func(respond Responder) { respond(&peerpb.Response{Data: expected}, nil) }
	network.nodes[1].respond = func(respond Responder) { respond(nil, nil) }
	var actual *peerpb.Response
	network.nodes[1].set.Call(2, &peerpb.Request{Method: peerpb.Request_GET_METADATA}, time.Second,
		func(response *peerpb.Response) { actual = response })
	for actual == nil {
		source.set.SendPages(1)
		source.set.ConfirmSpareBytes()
		network.loop.Advance(time.Millisecond)
		network.nodes[1].set.ExpireCalls(network.loop.Now())
	}
	isOversized := func(frame []byte) bool { return len(frame) > transport.MaxFrameBytes }
	if !bytes.Equal(actual.Data, expected) || slices.ContainsFunc(source.sentFrames, isOversized) {
		t.Fatalf("received %d bytes in %d frames with failure %v, expected %d in frames within the limit",
			len(actual.Data), len(source.sentFrames), actual.Failure, len(expected))
	}
}

func TestPartFitsAFrameInALargerLinkWindow(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	source, receivedBytes := network.nodes[2], 0
	source.respond = func(respond Responder) { respond(&peerpb.Response{Data: make([]byte, transport.MaxFrameBytes)}, nil) }
	network.nodes[1].set.Call(2, &peerpb.Request{Method: peerpb.Request_FETCH_SNAPSHOT_STATE}, time.Second,
		func(response *peerpb.Response) { receivedBytes = len(response.Data) })
	network.loop.Advance(time.Millisecond)
	for _, p := range source.set.peers {
		p.Link.sizeBytes = 2 * transport.MaxFrameBytes
	}
	source.set.SendPages(1)
	network.loop.Advance(time.Millisecond)
	isOversized := func(frame []byte) bool { return len(frame) > transport.MaxFrameBytes }
	if receivedBytes != transport.MaxFrameBytes || slices.ContainsFunc(source.sentFrames, isOversized) {
		t.Fatalf("received %d bytes in %d frames, expected %d in frames within the limit", receivedBytes, len(source.sentFrames), transport.MaxFrameBytes)
	}
}

func TestPageWaitsForTheBacklogOfItsConnection(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	source, isReceived := network.nodes[2], false
	source.respond = func(respond Responder) { respond(&peerpb.Response{Data: []byte("state")}, nil) }
	network.nodes[1].set.Call(2, &peerpb.Request{Method: peerpb.Request_FETCH_SNAPSHOT_STATE}, time.Second,
		func(*peerpb.Response) { isReceived = true })
	network.loop.Advance(time.Millisecond)
	for _, source.hasBacklog = range []bool{true, false} {
		source.set.SendPages(1)
		if network.loop.Advance(time.Millisecond); isReceived == source.hasBacklog {
			t.Fatalf("isReceived = %t with hasBacklog = %t, expected the opposite", isReceived, source.hasBacklog)
		}
	}
}

// A full queue would drop the next request or refusal, whose caller then waits for its timeout.
func TestLargePageLeavesRoomInTheSendQueue(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	source := network.nodes[2]
	source.respond = func(respond Responder) { respond(&peerpb.Response{Data: make([]byte, fairlogv1.MaxPayloadBytes)}, nil) }
	network.nodes[1].set.Call(2, &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS}, time.Second, func(*peerpb.Response) {})
	network.loop.Advance(time.Millisecond)
	source.set.GetPeer(1).Link.sizeBytes, source.maxQueueBytes = 2*transport.MaxFrameBytes, 16<<20
	source.set.SendPages(1)
	if actual := source.countSentBytes(); actual < source.maxQueueBytes/2 || actual >= source.maxQueueBytes {
		t.Fatalf("queued bytes = %d, expected half of maxQueueBytes = %d or more, and less than all", actual, source.maxQueueBytes)
	}
}

func TestLargePagesAreRefusedBeyondTheirMemory(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	var actual []int
	for index, sizeBytes := range []int{4 << 20, 4 << 20, 4 << 20, 1 << 20} {
		network.nodes[2].respond = func(respond Responder) { respond(&peerpb.Response{Data: make([]byte, sizeBytes)}, nil) }
		network.nodes[1].set.Call(2, &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS}, time.Second, func(response *peerpb.Response) {
			if response.Failure.GetReason() == fairlogv1.Reason_THROTTLED {
				actual = append(actual, index)
			}
		})
		network.loop.Advance(time.Millisecond)
	}
	if expected := []int{2}; !slices.Equal(actual, expected) {
		t.Fatalf("indexes of the throttled pages = %v, expected %v", actual, expected)
	}
}

func TestPagesOfOneReceiversSnapshotsStarveNeitherAMoveNorAnotherReceiver(t *testing.T) {
	network := startNetwork(t)
	network.connectNodes(1, 2)
	network.connectNodes(3, 2)
	network.nodes[2].respond = func(respond Responder) { respond(&peerpb.Response{Data: make([]byte, 4<<20)}, nil) }
	var actual []int
	for index, fetch := range []struct {
		callerID      uint32
		movedTenantID uint64
	}{{1, 0}, {1, 0}, {1, 7}, {3, 0}, {1, 0}, {1, 8}, {3, 0}} {
		request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, TenantId: fetch.movedTenantID}
		network.nodes[fetch.callerID].set.Call(2, request, time.Second, func(response *peerpb.Response) {
			if response.Failure.GetReason() == fairlogv1.Reason_THROTTLED {
				actual = append(actual, index)
			}
		})
		network.loop.Advance(time.Millisecond)
	}
	if expected := []int{4, 5, 6}; !slices.Equal(actual, expected) {
		t.Fatalf("indexes of the throttled pages = %v, expected %v", actual, expected)
	}
}

func TestPageIsAssembledOnlyFromAllPartsOfOneResponse(t *testing.T) {
	splitPage := func(pageID uint64, data string) (parts []*peerpb.Response) {
		page := outgoingPage{response: &peerpb.Response{PageId: pageID, Data: []byte(data), Cursor: []byte(data)}}
		for range len(data) {
			parts = append(parts, page.takePart(1))
		}
		return parts
	}
	a, b := splitPage(1, "abc"), splitPage(2, "xyz")
	for name, test := range map[string]struct {
		parts    []*peerpb.Response
		expected string // Empty for a failure.
	}{
		"in order":         {a, "abc"},
		"repeated part":    {[]*peerpb.Response{a[0], a[1], a[0], a[1], a[2]}, "abc"},
		"repeated request": {[]*peerpb.Response{a[0], b[0], b[1], a[1], b[2], a[2]}, "abc"},
		"lost first part":  {a[1:], ""},
		"lost middle part": {[]*peerpb.Response{a[0], a[2]}, ""},
	} {
		var pending call
		var actual *peerpb.Response
		for index := 0; actual == nil; index++ {
			actual = pending.addPart(0, test.parts[index].CloneVT())
		}
		if string(actual.Data) != test.expected || string(actual.Cursor) != test.expected || (actual.Failure != nil) != (test.expected == "") {
			t.Errorf("%s: response = %v, expected data and cursor %q", name, actual, test.expected)
		}
	}
}
