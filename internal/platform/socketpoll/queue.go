package socketpoll

import "sync"

// Queue passes items, such as sockets with results to write, to workers that take up to BatchSize at once.
// As in a Poller, a further worker starts only when a full batch remains. It is safe for concurrent use.
type Queue[Item any] struct {
	handle         func([]Item)
	start          func(task func())
	task           func() // runWorker.
	maxWorkerCount int32

	mutex       sync.Mutex
	items       []Item
	firstIndex  int
	workerCount int32
	batches     []*[BatchSize]Item // Of idle workers.
}

// NewQueue returns a Queue whose workers call handle, which must not block. start runs a task on another goroutine.
func NewQueue[Item any](handle func([]Item), start func(task func())) *Queue[Item] {
	q := &Queue[Item]{handle: handle, start: start, maxWorkerCount: GetMaxWorkerCount()}
	q.task = q.runWorker
	return q
}

// Add never blocks. The caller bounds the number of its items.
func (q *Queue[Item]) Add(item Item) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	needsWorker := q.workerCount == 0 || q.workerCount < q.maxWorkerCount && len(q.items)-q.firstIndex > int(q.workerCount)*BatchSize
	if needsWorker {
		q.workerCount++
	}
	if q.mutex.Unlock(); needsWorker {
		q.start(q.task)
	}
}

func (q *Queue[Item]) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var batch *[BatchSize]Item
	if last := len(q.batches) - 1; last >= 0 {
		batch, q.batches = q.batches[last], q.batches[:last]
	} else {
		batch = new([BatchSize]Item)
	}
	for count := q.takeBatch(batch); count > 0; count = q.takeBatch(batch) {
		q.mutex.Unlock()
		q.handle(batch[:count])
		clear(batch[:count])
		q.mutex.Lock()
	}
	q.batches, q.workerCount = append(q.batches, batch), q.workerCount-1
}

// takeBatch requires q.mutex.
func (q *Queue[Item]) takeBatch(batch *[BatchSize]Item) (count int) {
	count = copy(batch[:], q.items[q.firstIndex:])
	if q.firstIndex += count; q.firstIndex > len(q.items)/2 {
		remainingCount := copy(q.items, q.items[q.firstIndex:])
		clear(q.items[remainingCount:])
		q.items, q.firstIndex = q.items[:remainingCount], 0
	}
	return count
}
