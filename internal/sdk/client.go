// Package sdk routes, batches and retries calls to a cluster. Package client exposes it to users, and a
// node forwards requests through it.
//
// Every request is a call, and one state machine (dispatch.go, retry.go, sweep.go) routes,
// retries and expires all of them under Client.mutex. A point append has no goroutine, timer or
// context of its own. Under load it does not take that mutex either (inbox.go).
package sdk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	config    Config
	startTime time.Time
	ctx       context.Context // Canceled by Close.
	cancel    context.CancelFunc
	tenants   tenantCache

	isForwarder   bool                           // See NewForwarder.
	clusterID     atomic.Pointer[string]         // Nil until a node has named it.
	refusingNodes atomic.Pointer[map[*node]bool] // See convertBareRefusal. The map needs mutex.
	sendRegions   atomic.Pointer[sendRegions]    // Nil until a client of one tenant has written to a polled stream.

	_           cpu.CacheLinePad // Every append reads the fields above, and every batch writes those below.
	undelivered sync.WaitGroup   // Calls whose results have not been delivered.

	// mutex protects the fields below and the state of every call, tenant, group, node, stream and
	// writer. Code that can send or finish a call releases it with unlockAndDeliver.
	mutex    sync.Mutex
	isClosed bool
	now      time.Duration // Time since startTime, as of lock.

	activeCalls   activeTable
	finishedCalls callList      // Delivered by unlockAndDeliver.
	streamToWake  *appendStream // Woken by unlockAndDeliver, because waking a goroutine can take a system call.
	streamCount   int           // Of open append streams.
	borrowedBytes int           // See maxBorrowedBytes.
	heldBytes     int           // Cost of the point appends that wait in holds and windows.
	openedWindows []*window     // Filled by unlockAndDeliver.
	sweepTimer    *time.Timer
	sweepTime     time.Duration // When sweepTimer fires, or never.
	nextWatchTime time.Duration // Of watchIfSilent.
	minSweepTime  time.Duration // Limits the share of time spent in sweeps.

	anyTenant         tenant // The tenant of calls that any node can serve.
	lookupQueues      [lookupKindCount]lookupQueue
	searchCount       int // Of groups that are searching.
	groups            map[uint32]*group
	nodes             []*node
	nodesByID         map[uint32]*node
	preferredNode     *node // Serves the calls of anyTenant while it is up.
	nextDiscoveryTime time.Duration
	refreshSource     *node  // Nil unless a refreshTopology is waiting.
	lastNodeError     string // Why the last node was marked down.
}

// New returns a client. It does no I/O: connections are made on first use, so the cluster need not
// be up yet. ctx does not limit the client's lifetime.
func New(ctx context.Context, config Config) (*Client, error) { return newClient(ctx, config, false) }

func newClient(ctx context.Context, config Config, isForwarder bool) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	config.applyDefaults()
	c := &Client{
		config:      config,
		isForwarder: isForwarder,
		startTime:   time.Now(),
		tenants:     tenantCache{pointBuffer: fairpool.New(config.MaxBufferedBytes), uploadBuffer: fairpool.New(config.MaxUploadBytes)},
		sweepTime:   never,
		groups:      map[uint32]*group{},
		nodesByID:   map[uint32]*node{},
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	// Streams are shared by all callers, so they must not inherit the values of ctx.
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.sweepTimer = time.AfterFunc(never, c.sweepCalls)
	for _, endpoint := range config.Endpoints {
		c.getNode(endpoint)
	}
	c.preferredNode = c.nodes[rand.IntN(len(c.nodes))]
	// gRPC validates the dial options without connecting.
	if _, err := c.getConnection(c.preferredNode, laneLookup); err != nil {
		c.cancel()
		c.sweepTimer.Stop()
		return nil, fmt.Errorf("create client: %w", err)
	}
	return c, nil
}

// Close fails every unfinished call with ErrClosed and its true outcome, waits for their callbacks,
// and closes the connections. It must not be called from a callback.
func (c *Client) Close() error {
	c.lock()
	for _, node := range c.nodes {
		if node.stream != nil {
			c.closeInbox(&node.stream.inbox)
		}
	}
	c.isClosed = true
	c.sweepTimer.Stop()
	c.forEachActiveCall(c.expireCall)
	nodes := c.nodes
	c.unlockAndDeliver()
	c.cancel()
	for _, node := range nodes {
		node.closeConnections()
	}
	c.undelivered.Wait()
	return nil
}

// lock acquires the mutex and updates c.now.
func (c *Client) lock() { c.lockAt(time.Since(c.startTime)) }

// lockAt is lock for a caller that has just read the clock.
func (c *Client) lockAt(now time.Duration) {
	c.mutex.Lock()
	c.now = max(c.now, now)
}

// unlockAndDeliver releases the mutex, and then runs the callbacks of the calls that finished under it.
func (c *Client) unlockAndDeliver() { c.deliverCalls(c.unlockAndTakeFinished()) }

// unlockAndTakeFinished releases the mutex, and returns the argument of deliverCalls.
func (c *Client) unlockAndTakeFinished() *call {
	c.fillWindows()
	next, stream := c.finishedCalls.GetFirst(), c.streamToWake
	c.finishedCalls, c.streamToWake = callList{}, nil
	c.mutex.Unlock()
	if stream != nil {
		stream.wakeSender()
	}
	// A callback that appends must not wait for the space of a call that is delivered after it.
	for finished := next; finished != nil; finished = finished.link.GetNext() {
		if finished.writer == nil {
			finished.releaseBuffer()
		}
	}
	return next
}

// deliverCalls takes the first of a list of finished calls, or nil.
func (c *Client) deliverCalls(next *call) {
	for next != nil {
		finished := next
		next = finished.link.GetNext()
		if finished.writer != nil {
			finished.writer.deliverResults()
		} else {
			c.deliverResult(finished)
		}
	}
}

// deliverResult frees the call's buffer space, so that its callback can append again, and runs the callback.
func (c *Client) deliverResult(finished *call) {
	finished.releaseBuffer()
	if finished.done != nil {
		finished.done(finished.result, finished.err)
	}
	if finished.isCounted {
		c.undelivered.Done()
	}
	if finished.isPooled {
		*finished = call{}
		callPool.Put(finished)
	}
}

func (c *call) releaseBuffer() {
	if c.chargedBytes > 0 {
		c.buffer.Release(c.chargedBytes)
		c.chargedBytes = 0
	}
}

// sleep waits for delay, or until the client is closed.
func (c *Client) sleep(delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-c.ctx.Done():
	}
}
