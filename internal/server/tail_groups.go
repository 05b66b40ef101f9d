package server

import (
	"sync"

	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

const (
	// maxGroupWorkerCount limits the workers of one Tail for one leading node.
	maxGroupWorkerCount = 16
	// minWorkersPerGroup keeps one tenant's slow read from delaying its group.
	minWorkersPerGroup = 2
	// scarceWorkerCount replaces maxGroupWorkerCount while half of tenantlimit.Calls are in use. One group cannot take all.
	scarceWorkerCount = 2 * minWorkersPerGroup
)

// leaderQueues has the groupQueues of one Tail for each leading node, so that a silent one occupies only its own workers.
type leaderQueues struct {
	newQueues func() *groupQueues

	mutex    sync.Mutex
	byNodeID map[uint32]*groupQueues // 0 stands for an unknown leader.
}

func (l *leaderQueues) getQueues(nodeID uint32) *groupQueues {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byNodeID[nodeID] == nil {
		l.byNodeID[nodeID] = l.newQueues()
	}
	return l.byNodeID[nodeID]
}

// groupQueues serves the positions of one Tail whose reads may be forwarded to one node. Such a read takes seconds while its
// group does not answer, so each group has its own queue and workers. A worker holds one of tenantlimit.Calls, which bounds its page's memory.
type groupQueues struct {
	// sharedWorkerCount is the total up to which a group gets more than minWorkersPerGroup.
	sharedWorkerCount int
	calls             *fairpool.Holder
	startWorker       func(serve func() error)
	servePosition     func(*tailPosition) error

	mutex       sync.Mutex
	queues      map[groupQueueKey]*groupQueue // Invariant: each has a worker, or is in waitingKeys.
	waitingKeys []groupQueueKey               // Empty unless a worker runs.
	workerCount int
}

type groupQueueKey struct {
	groupID   uint32
	isRetried bool // Retries have one worker, so a long outage of a group occupies only one.
}

type groupQueue struct {
	positions   []*tailPosition
	workerCount int
}

// tryAddPosition returns false, and does not retain position, if tenantlimit.Calls has no room for a first worker.
func (g *groupQueues) tryAddPosition(key groupQueueKey, position *tailPosition) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := g.queues[key]
	needsWorker := queue == nil || !key.isRetried && (queue.workerCount < minWorkersPerGroup || g.workerCount < g.sharedWorkerCount)
	mayAddWorker := g.workerCount < scarceWorkerCount || g.workerCount < maxGroupWorkerCount && g.calls.HasHeadroom()
	if needsWorker && mayAddWorker && g.calls.TryAcquire(1) {
		if queue == nil {
			queue = new(groupQueue)
			g.queues[key] = queue
		}
		queue.workerCount++
		g.workerCount++
		g.startWorker(func() error { return g.servePositions(key) })
	} else if queue == nil && g.workerCount > 0 {
		queue = new(groupQueue)
		g.queues[key], g.waitingKeys = queue, append(g.waitingKeys, key)
	}
	if queue != nil {
		queue.positions = append(queue.positions, position)
	}
	return queue != nil
}

// servePositions returns nil once its queue is empty and none waits for a worker. An error ends the Tail.
func (g *groupQueues) servePositions(key groupQueueKey) error {
	defer g.calls.Release(1)
	for position := g.takePosition(&key); position != nil; position = g.takePosition(&key) {
		if err := g.servePosition(position); err != nil {
			return err
		}
	}
	return nil
}

// takePosition returns the next position of key, or nil after it has counted the calling worker as ended.
// If a queue waits for a worker, it changes key to that one.
func (g *groupQueues) takePosition(key *groupQueueKey) *tailPosition {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := g.queues[*key]
	if len(queue.positions) == 0 || len(g.waitingKeys) > 0 {
		if queue.workerCount--; queue.workerCount == 0 && len(queue.positions) == 0 {
			delete(g.queues, *key)
		} else if queue.workerCount == 0 {
			g.waitingKeys = append(g.waitingKeys, *key)
		}
		if len(g.waitingKeys) == 0 {
			g.workerCount--
			return nil
		}
		*key, g.waitingKeys = g.waitingKeys[0], g.waitingKeys[1:]
		queue = g.queues[*key]
		queue.workerCount++
	}
	position := queue.positions[0]
	queue.positions = queue.positions[1:]
	return position
}
