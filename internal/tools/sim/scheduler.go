package sim

import "time"

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// scheduler is the simulated clock. It runs events by time, and then in the order of their creation.
type scheduler struct {
	now      time.Duration
	sequence uint64
	events   []event // A binary min-heap. container/heap would allocate for each event.
}

func (s *scheduler) after(delay time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{time: s.now + max(delay, 0), sequence: s.sequence, run: run})
	for index := len(s.events) - 1; index > 0 && s.events[index].isBefore(&s.events[(index-1)/2]); index = (index - 1) / 2 {
		s.events[index], s.events[(index-1)/2] = s.events[(index-1)/2], s.events[index]
	}
}

// repeat calls run once in each period, until the end of the simulation.
func (s *scheduler) repeat(period time.Duration, run func()) {
	s.after(period, func() {
		run()
		s.repeat(period, run)
	})
}

func (s *scheduler) popEvent() event {
	first, last := s.events[0], len(s.events)-1
	s.events[0], s.events[last] = s.events[last], event{}
	s.events = s.events[:last]
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if !s.events[child].isBefore(&s.events[index]) {
			break
		}
		s.events[index], s.events[child] = s.events[child], s.events[index]
	}
	return first
}

// advance runs the events of the next duration. It must not be called from an event.
func (s *scheduler) advance(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := s.popEvent()
		s.now = next.time
		next.run()
	}
	s.now = end
}
