package eventloop

import "time"

type timer struct {
	deadline time.Duration
	sequence uint64 // Orders timers that have the same deadline.
	event    func()
}

func (t timer) isBefore(other timer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && t.sequence < other.sequence
}

// timerHeap is a binary min-heap. Unlike container/heap, it does not allocate for each timer.
type timerHeap struct {
	timers       []timer
	nextSequence uint64
}

func (h *timerHeap) addTimer(deadline time.Duration, event func()) {
	h.timers = append(h.timers, timer{deadline, h.nextSequence, event})
	h.nextSequence++
	for index := len(h.timers) - 1; index > 0; {
		parent := (index - 1) / 2
		if !h.timers[index].isBefore(h.timers[parent]) {
			break
		}
		h.timers[index], h.timers[parent] = h.timers[parent], h.timers[index]
		index = parent
	}
}

// getNextDeadline returns the earliest deadline, and false if there is no timer.
func (h *timerHeap) getNextDeadline() (time.Duration, bool) {
	if len(h.timers) == 0 {
		return 0, false
	}
	return h.timers[0].deadline, true
}

// popExpired removes the timers whose deadline is at most now, and appends their events in order.
func (h *timerHeap) popExpired(now time.Duration, events []func()) []func() {
	for len(h.timers) > 0 && h.timers[0].deadline <= now {
		events = append(events, h.timers[0].event)
		h.removeFirst()
	}
	return events
}

func (h *timerHeap) removeFirst() {
	last := len(h.timers) - 1
	h.timers[0], h.timers[last] = h.timers[last], timer{}
	h.timers = h.timers[:last]
	for index := 0; ; {
		child := 2*index + 1
		if child+1 < last && h.timers[child+1].isBefore(h.timers[child]) {
			child++
		}
		if child >= last || !h.timers[child].isBefore(h.timers[index]) {
			return
		}
		h.timers[index], h.timers[child] = h.timers[child], h.timers[index]
		index = child
	}
}
