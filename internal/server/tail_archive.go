package server

import "sync"

// archiveQueue serves the positions of one Tail that read from the archive. It has its own workers, because each such
// read waits for seconds while the bucket does not answer, and must not delay the Tail's other positions.
// A second one does the same for the positions whose leader does not answer.
type archiveQueue struct {
	maxWorkerCount int
	startWorker    func(serve func() error)
	servePosition  func(*tailPosition) error

	mutex       sync.Mutex
	positions   []*tailPosition
	workerCount int
}

func (q *archiveQueue) addPosition(position *tailPosition) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.positions = append(q.positions, position)
	if q.workerCount < q.maxWorkerCount {
		q.workerCount++
		q.startWorker(q.servePositions)
	}
}

// servePositions returns nil once the queue is empty.
func (q *archiveQueue) servePositions() error {
	for position := q.takePosition(); position != nil; position = q.takePosition() {
		if err := q.servePosition(position); err != nil {
			return err
		}
	}
	return nil
}

// takePosition returns the next position, or nil after it has counted the calling worker as ended.
func (q *archiveQueue) takePosition() *tailPosition {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.positions) == 0 {
		q.workerCount--
		return nil
	}
	position := q.positions[0]
	q.positions = q.positions[1:]
	return position
}
