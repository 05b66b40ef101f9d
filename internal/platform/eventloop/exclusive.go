package eventloop

import "time"

// Exclusive is a node's first loop for code that uses the state of all loops. Each event that is passed to it starts
// with PauseSiblings.
type Exclusive struct{ Loop }

// Wrap returns a function that pauses the siblings, and then calls event.
func (l Exclusive) Wrap(event func()) func() {
	return func() {
		l.PauseSiblings()
		event()
	}
}

// Post implements Loop.
func (l Exclusive) Post(event func()) { l.Loop.Post(l.Wrap(event)) }

// PostAndRun implements Loop.
func (l Exclusive) PostAndRun(event func()) { l.Loop.PostAndRun(l.Wrap(event)) }

// After implements Loop.
func (l Exclusive) After(delay time.Duration, event func()) { l.Loop.After(delay, l.Wrap(event)) }

// Go implements Loop.
func (l Exclusive) Go(work, done func()) { l.Loop.Go(work, l.Wrap(done)) }
