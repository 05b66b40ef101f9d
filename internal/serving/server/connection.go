package server

import (
	"cmp"
	"container/list"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/gate"
)

// maxUnauthenticatedBytes is what a connection may send before one of its requests has a valid
// token. These bytes are discarded, not buffered. The limit exceeds one stream window, so that a
// client with a bad token receives its error before the connection closes.
const maxUnauthenticatedBytes = 2 * streamWindowBytes

var errUnauthenticatedBytes = errors.New("connection sent too many bytes without a valid token")

// connectionTable limits the client sockets of a node to a few more than the pool gate.Connections.
// A socket outside that pool can present a token, receive a refusal, and serve an operator. At the
// limit a new one replaces it: the oldest that was refused, or else the oldest from the same address
// that waits for its handshake, or else the oldest of all.
type connectionTable struct {
	maxCount int

	mutex            sync.Mutex
	count            int
	pending, refused list.List // Of *connection, oldest first.
}

func (t *connectionTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.count
}

// addConnection returns nil if the table is full and has no connection to replace. It requires t.mutex.
func (t *connectionTable) addConnection(socket net.Conn, oldestOfSource *list.Element) *connection {
	if t.count >= t.maxCount {
		oldest := cmp.Or(t.refused.Front(), oldestOfSource, t.pending.Front())
		if oldest == nil {
			return nil
		}
		evicted := oldest.Value.(*connection)
		t.removeConnection(evicted)
		_ = evicted.Conn.Close()
	}
	added := &connection{Conn: socket, table: t, closed: make(chan struct{})}
	added.moveToList(&t.pending)
	t.count++
	return added
}

// removeConnection requires t.mutex.
func (t *connectionTable) removeConnection(c *connection) {
	if c.isRemoved {
		return
	}
	c.isRemoved = true
	close(c.closed)
	t.count--
	c.leaveSourceQueue()
	c.moveToList(nil)
	if c.owner != nil {
		c.owner.Release(gate.Connections, 1)
	}
}

// connection is a client's connection.
type connection struct {
	net.Conn
	table                *connectionTable
	closed               chan struct{}
	unauthenticatedBytes atomic.Int64
	isKept               atomic.Bool // The table will not replace it.
	// payer is charged for each read, and delays it while it is in debt. It is nil before a valid token.
	payer atomic.Pointer[gate.Account]

	lastPages lastPages

	// Protected by table.mutex.
	list         *list.List // Nil once the connection cannot be replaced.
	element      *list.Element
	owner        *gate.Account // Holds the connection's reservation.
	isRemoved    bool
	queue        *sourceQueue // Nil once the handshake has started.
	queueElement *list.Element
}

// connectionAddress lets a handler find its connection, of which gRPC exposes only the addresses.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// Read leaves the excess of a tenant that is in debt in the kernel's buffers, and so in its clients.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	switch payer := c.payer.Load(); {
	case payer != nil && (byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded)): // A disconnection is work too.
		payer.AwaitWork(c.closed, gate.SocketReadWork+time.Duration(byteCount)*gate.ByteWork)
	case payer == nil && c.unauthenticatedBytes.Add(int64(byteCount)) > maxUnauthenticatedBytes:
		return 0, errUnauthenticatedBytes
	}
	return byteCount, err
}

func (c *connection) Close() error {
	c.table.mutex.Lock()
	c.table.removeConnection(c)
	c.table.mutex.Unlock()
	return c.Conn.Close()
}

// moveToList requires table.mutex. target may be nil.
func (c *connection) moveToList(target *list.List) {
	if c.list == target {
		return
	}
	if c.list != nil {
		c.list.Remove(c.element)
	}
	if c.list = target; target != nil {
		c.element = target.PushBack(c)
	}
}

// reserveFor counts the connection against account, unless it is counted already.
func (c *connection) reserveFor(account *gate.Account) *fairlogv1.Failure {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.isRemoved {
		return newUnavailable("the connection is closed")
	}
	if c.list == nil {
		return nil
	}
	failure := account.TryAcquire(gate.Connections, 1)
	if failure == nil {
		c.owner = account
		c.isKept.Store(true)
		c.moveToList(nil)
	}
	return failure
}

// markRefused makes a connection without a reservation the first to be replaced.
func (c *connection) markRefused() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.list != nil {
		c.moveToList(&c.table.refused)
	}
}

// markPeer keeps another node's connection without a reservation.
func (c *connection) markPeer() {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.isKept.Store(true)
	c.moveToList(nil)
}
