// Package fifo has queues that do not allocate for each element: slices and intrusive lists.
package fifo

import "slices"

// maxShiftedCount is the length up to which moving the elements costs less than a later allocation.
const maxShiftedCount = 8

// PopFirst removes and returns the first element of queue. A short queue keeps its capacity, so that append
// does not allocate. Pointers to the other elements become invalid.
func PopFirst[Queue ~[]Element, Element any](queue *Queue) Element {
	first := (*queue)[0]
	if len(*queue) <= maxShiftedCount {
		*queue = slices.Delete(*queue, 0, 1)
	} else {
		clear((*queue)[:1])
		*queue = (*queue)[1:]
	}
	return first
}
