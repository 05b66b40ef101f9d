package peers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage"
)

// shardHost is the Host of a further Set of a testNode.
type shardHost struct {
	*testNode
	index int
}

func (h shardHost) HandleMessage(message *replica.Message) {
	h.payloads = append(h.payloads, fmt.Sprintf("%s in shard %d", message.Entries[0].Data, h.index))
}

func (h shardHost) HandleRequest(_ uint32, _ *peerpb.Request, respond Responder) {
	respond(&peerpb.Response{Version: uint64(h.index)}, nil)
}

// startShardedNetwork gives node 1 two shards and node 2 three.
func startShardedNetwork(t *testing.T) *testNetwork {
	network := startNetwork(t)
	network.startShardedNode(1, 2, storage.Boot{ID: 10, Number: 1})
	network.startShardedNode(2, 3, storage.Boot{ID: 11, Number: 1})
	return network
}

func sendToGroups(set *Set, groupIDs ...uint32) {
	for _, groupID := range groupIDs {
		entries := []replica.Entry{{Data: fmt.Append(nil, groupID)}}
		set.SendMessage(&replica.Message{Type: raftpb.MsgApp, GroupID: groupID, To: 2, Term: 1, Entries: entries})
	}
	set.FlushOutboxes()
}

func TestFrameIsSplitAmongTheShardsOfItsGroups(t *testing.T) {
	network := startShardedNetwork(t)
	network.connectNodes(1, 2)
	sendToGroups(network.nodes[1].sets[1], 1, 3, 5, 7)
	network.loop.Advance(time.Millisecond)
	if actual, expected := network.nodes[2].payloads, []string{"3", "1 in shard 1", "7 in shard 1", "5 in shard 2"}; !slices.Equal(actual, expected) {
		t.Fatalf("payloads = %q, expected %q", actual, expected)
	}
}

func TestCallsOfEachShardReachTheShardOfTheirGroupAndReturn(t *testing.T) {
	network := startShardedNetwork(t)
	var actual []uint64
	for _, call := range []struct {
		callerIndex     int
		nodeID, groupID uint32
	}{{0, 2, 1}, {1, 2, 2}, {1, 1, 1}} {
		request := &peerpb.Request{Method: peerpb.Request_DESCRIBE_LOG, GroupId: call.groupID}
		network.nodes[1].sets[call.callerIndex].Call(call.nodeID, request, time.Second, func(response *peerpb.Response) { actual = append(actual, response.Version) })
		network.loop.Advance(time.Millisecond)
	}
	if expected := []uint64{1, 2, 1}; !slices.Equal(actual, expected) {
		t.Fatalf("indexes of the answering shards = %v, expected %v", actual, expected)
	}
}

func TestFrameThatOvertakesTheAdmissionOfItsBootIsDelivered(t *testing.T) {
	network := startShardedNetwork(t)
	sender, receiver := network.nodes[1], network.nodes[2]
	receiver.set.HandleConnect(1)
	// The status that admits the sender's boot is queued at the receiver once the sender has the receiver's mark.
	var sendEarly func()
	sendEarly = func() {
		if !sender.set.hasReturnedMark(sender.set.GetPeer(2)) {
			network.loop.Post(sendEarly)
			return
		}
		sendToGroups(sender.sets[1], 1)
		frame := bufferpool.Wrap(sender.sentFrames[len(sender.sentFrames)-1])
		receiver.set.PrepareFrame(frame)
		receiver.set.HandleFrame(1, 1, frame)
		if len(receiver.payloads) > 0 {
			t.Error("the frame was accepted at once")
		}
	}
	sendEarly()
	network.loop.Advance(time.Millisecond)
	if len(receiver.payloads) != 2 {
		t.Fatalf("payloads = %q, expected that of the early frame and that of its later copy", receiver.payloads)
	}
}

func TestFrameForAnyShardEndsASilence(t *testing.T) {
	network := startShardedNetwork(t)
	network.connectNodes(1, 2)
	for range 40 {
		sendToGroups(network.nodes[1].set, 2)
		network.loop.Advance(time.Millisecond)
		network.nodes[2].set.DetectSilence(func(nodeID uint32) { t.Fatalf("node %d is silent, although it sends a frame in each tick", nodeID) })
	}
}

func TestBudgetIsDividedAmongTheShardsThatSend(t *testing.T) {
	sets := startShardedNetwork(t).nodes[2].sets
	for index, expected := range []int{600, 300, 200} {
		sets[index].GetPeer(1).InFlightBytes = 1
		sets[0].CountSenders()
		if actual := sets[2].GetPeer(1).DivideBudget(600); actual != expected {
			t.Errorf("part with %d senders = %d, expected %d", index+1, actual, expected)
		}
	}
}
