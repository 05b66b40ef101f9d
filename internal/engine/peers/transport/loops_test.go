package transport

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// addLoops gives a node count loops.
func addLoops(t *testing.T, count int) func(*Options) {
	return func(options *Options) {
		ctx, cancel := context.WithCancel(context.Background())
		t.Cleanup(cancel)
		for len(options.Loops) < count {
			loop := eventloop.NewRunner()
			options.Loops = append(options.Loops, loop)
			go loop.Run(ctx)
		}
	}
}

// sendFromEachLoop sends frameCount numbered Live frames from each loop, and expects those of a loop to arrive in order.
func sendFromEachLoop(t *testing.T, sender, receiver *testNode, frameCount int) {
	t.Helper()
	receiver.waitUntil(t, "the reset", func() bool { receiver.frames = nil; return true })
	for index, loop := range sender.options.Loops {
		loop.Post(func() {
			for number := range frameCount {
				sender.GetSender(index).Send(receiver.id, Live, [][]byte{{byte(index), byte(number)}})
			}
		})
	}
	nextNumbers := make([]byte, len(sender.options.Loops))
	for _, frame := range receiver.waitForFrames(t, frameCount*len(nextNumbers)) {
		if frame[1] != nextNumbers[frame[0]] {
			t.Fatalf("loop %d: frame number = %d, expected %d", frame[0], frame[1], nextNumbers[frame[0]])
		}
		nextNumbers[frame[0]]++
	}
}

func TestLoopsShareOneLiveConnection(t *testing.T) {
	sender, receiver := startNode(t, 1, addLoops(t, 3)), startNode(t, 2)
	sender.SetAddress(receiver.id, receiver.address)
	sender.sendText(receiver.id, Control, "first")
	receiver.waitForFrames(t, 1)
	sendFromEachLoop(t, sender, receiver, 200)
	if actual := sender.getConnectionCount(); actual != 2 {
		t.Errorf("connection count = %d, expected 1 of class Control and 1 of class Live", actual)
	}
	receiver.sendText(sender.id, Live, "answer")
	sender.waitForFrames(t, 1)
}

func TestLoopsShareTheConnectionOfAPeerThatCannotBeDialed(t *testing.T) {
	sender := startNode(t, 1, addLoops(t, 3))
	closed := listenOnLoopback(t, "127.0.0.1:0")
	receiver := startNode(t, 2, func(options *Options) { options.AdvertiseAddress = closed.Addr().String() })
	_ = closed.Close()
	sender.SetAddress(receiver.id, closed.Addr().String())
	receiver.SetAddress(sender.id, sender.address)
	receiver.sendText(sender.id, Live, "first")
	sender.waitForFrames(t, 1)
	sendFromEachLoop(t, sender, receiver, 200)
}

func TestFrameReachesEachLoopOfItsMaskOnce(t *testing.T) {
	sender, receiver := startNode(t, 1), startNode(t, 2, addLoops(t, 3))
	receiver.usesLoopMasks.Store(true)
	sender.SetAddress(receiver.id, receiver.address)
	for _, loopMask := range []byte{0b101, 0b010, 0b110} {
		sender.sendText(receiver.id, Live, string(loopMask))
	}
	var actual []string
	for _, frame := range receiver.waitForFrames(t, 5) {
		actual = append(actual, fmt.Sprintf("%03b on %d", frame[0], frame[1]))
	}
	if expected := []string{"010 on 1", "101 on 0", "101 on 2", "110 on 1", "110 on 2"}; !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		t.Errorf("deliveries = %q, expected %q", actual, expected)
	}
}
