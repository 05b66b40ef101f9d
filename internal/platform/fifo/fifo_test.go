package fifo

import "testing"

func TestPopFirstKeepsOrderAndTheCapacityOfAShortQueue(t *testing.T) {
	var queue []int
	for value := range 100 {
		queue = append(queue, value)
	}
	for expected := range 100 {
		if actual := PopFirst(&queue); actual != expected {
			t.Fatalf("PopFirst = %d, expected %d", actual, expected)
		}
	}
	if len(queue) != 0 || cap(queue) < maxShiftedCount {
		t.Fatalf("length=%d and capacity=%d, expected 0 and at least %d", len(queue), cap(queue), maxShiftedCount)
	}
}
