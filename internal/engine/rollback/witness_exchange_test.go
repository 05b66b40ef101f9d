package rollback

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

// testNode is one boot of a node, whose ID is also that of its disk.
type testNode struct {
	*WitnessExchange
	id       uint32
	received *peerpb.Status
}

// startNode returns a boot with bootID after earlierBoots.
func startNode(nodeID uint32, bootID uint64, earlierBoots ...storage.Boot) *testNode {
	boots := append(earlierBoots[:len(earlierBoots):len(earlierBoots)], storage.Boot{ID: bootID, Number: uint64(len(earlierBoots) + 1)})
	return &testNode{WitnessExchange: NewWitnessExchange(uint64(nodeID), boots), id: nodeID, received: &peerpb.Status{}}
}

func (n *testNode) makeStatus(receiver *testNode) *peerpb.Status {
	status := &peerpb.Status{}
	n.FillStatus(status, receiver.id, n.received)
	return status
}

func (n *testNode) receiveStatus(senderID uint32, status *peerpb.Status) error {
	n.received = status
	_, err := n.HandleStatus(senderID, status)
	return err
}

// sendStatuses sends statusCount statuses, in alternating directions.
func sendStatuses(t *testing.T, sender, receiver *testNode, statusCount int) {
	t.Helper()
	for range statusCount {
		if err := receiver.receiveStatus(sender.id, sender.makeStatus(receiver)); err != nil {
			t.Fatal(err)
		}
		sender, receiver = receiver, sender
	}
}

func (n *testNode) acceptsFrameOf(sender *testNode) bool {
	return n.AcceptFrame(sender.id, sender.GetOwnMark())
}

// startPair returns a witness, and a node whose boot 20 it has witnessed up to position 100.
func startPair(t *testing.T) (witness, first *testNode) {
	witness, first = startNode(1, 10), startNode(2, 20)
	sendStatuses(t, first, witness, 4)
	if first.AdvanceOwnMark(100); !witness.acceptsFrameOf(first) || !first.acceptsFrameOf(witness) {
		t.Fatal("a frame was refused after four statuses")
	}
	return witness, first
}

func TestNextBootLearnsWhetherItHasLostWritesAndFencesThePreviousOne(t *testing.T) {
	for endPosition, expected := range map[uint64]bool{100: false, 99: true} {
		witness, first := startPair(t)
		delayed := first.makeStatus(witness)
		second := startNode(2, 21, storage.Boot{ID: 20, Number: 1, EndPosition: endPosition})
		sendStatuses(t, second, witness, 4)
		if actual := second.GetObservation(1).ProvesRollback(); actual != expected {
			t.Errorf("ProvesRollback at end position %d = %t, expected %t", endPosition, actual, expected)
		}
		if err := witness.receiveStatus(2, delayed); err != nil || witness.acceptsFrameOf(first) || !witness.acceptsFrameOf(second) {
			t.Errorf("the witness accepts the first boot or refuses the second; error = %v", err)
		}
	}
}

func TestFrameThatArrivesDuringTheHandshakeIsReportedBeforeTheAdmission(t *testing.T) {
	witness, first := startPair(t)
	second := startNode(2, 21, storage.Boot{ID: 20, Number: 1, EndPosition: 100})
	sendStatuses(t, second, witness, 2)
	first.AdvanceOwnMark(200)
	witness.acceptsFrameOf(first)
	if sendStatuses(t, second, witness, 1); witness.IsAdmitted(2, 21) {
		t.Fatal("a boot was admitted that has not seen the last mark")
	}
	if sendStatuses(t, witness, second, 2); !witness.IsAdmitted(2, 21) || !second.GetObservation(1).ProvesRollback() {
		t.Fatalf("observation = %+v, expected an admitted boot that knows of its rollback", second.GetObservation(1))
	}
}

func TestRestartedWitnessKeepsTheMarkAndAcceptsOnlyALiveBoot(t *testing.T) {
	witness, first := startPair(t)
	delayed := first.makeStatus(witness)
	restarted := startNode(1, 11, storage.Boot{ID: 10, Number: 1})
	restarted.Merge(new(codec.NewReader(witness.TakeChanges())))
	if actual, expected := restarted.GetMark(2, 2), first.GetOwnMark(); actual != expected || witness.TakeChanges() != nil {
		t.Fatalf("mark = %+v, expected %+v and no further changes", actual, expected)
	}
	if err := restarted.receiveStatus(2, delayed); err != nil || restarted.acceptsFrameOf(first) {
		t.Fatalf("a status from before the restart admitted a boot; error = %v", err)
	}
	if sendStatuses(t, restarted, first, 2); !restarted.acceptsFrameOf(first) {
		t.Fatal("a live boot was refused")
	}
}

func TestProcessThatACloneHasSupersededStops(t *testing.T) {
	witness, first := startPair(t)
	sendStatuses(t, startNode(2, 21, storage.Boot{ID: 20, Number: 1, EndPosition: 100}), witness, 4)
	sendStatuses(t, first, witness, 1)
	if err := first.receiveStatus(1, witness.makeStatus(first)); !errors.Is(err, ErrSuperseded) {
		t.Fatalf("error = %v, expected ErrSuperseded", err)
	}
}

func TestRolledBackWitnessDoesNotReportAnEarlierRollbackAgain(t *testing.T) {
	witness, _ := startPair(t)
	backup, firstBoot := witness.EncodeAll(nil), storage.Boot{ID: 20, Number: 1, EndPosition: 99}
	second := startNode(2, 21, firstBoot)
	sendStatuses(t, second, witness, 4)
	second.DismissEarlierBoots()
	third := startNode(2, 22, firstBoot, storage.Boot{ID: 21, Number: 2})
	third.Merge(new(codec.NewReader(second.EncodeAll(nil))))
	for _, node := range []*testNode{second, third} { // The second must not fail with ErrSuperseded.
		restored := startNode(1, 11, storage.Boot{ID: 10, Number: 1})
		restored.Merge(new(codec.NewReader(backup)))
		sendStatuses(t, restored, node, 5)
	}
	if third.GetObservation(1).ProvesRollback() {
		t.Fatal("ProvesRollback = true for a rollback that an earlier boot has handled")
	}
}
