package server

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// maxUnauthenticatedBytes is what a connection may send before one of its requests has a valid
// token. These bytes are discarded, not buffered. The limit exceeds one stream window, so that a
// client with a bad token receives its error before the connection closes.
const maxUnauthenticatedBytes = 2 * streamWindowBytes

var errUnauthenticatedBytes = errors.New("connection sent too many bytes without a valid token")

// connectionTable limits the client connections of a node. At the limit, a new connection replaces
// the oldest one that never presented a valid token, or else is closed.
type connectionTable struct {
	maxCount int

	mutex           sync.Mutex
	count           int
	countByTenant   map[uint64]int
	unauthenticated list.List // Of *connection, oldest first.
}

func newConnectionTable(maxCount int) *connectionTable {
	return &connectionTable{maxCount: maxCount, countByTenant: map[uint64]int{}}
}

func (t *connectionTable) wrapListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, table: t}
}

func (t *connectionTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.count
}

// addConnection returns nil if the table is full of authenticated connections.
func (t *connectionTable) addConnection(socket net.Conn) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count >= t.maxCount {
		oldest := t.unauthenticated.Front()
		if oldest == nil {
			return nil
		}
		evicted := oldest.Value.(*connection)
		t.removeConnection(evicted)
		_ = evicted.Conn.Close()
	}
	added := &connection{Conn: socket, table: t}
	added.element = t.unauthenticated.PushBack(added)
	t.count++
	return added
}

// removeConnection requires t.mutex.
func (t *connectionTable) removeConnection(c *connection) {
	if c.removed {
		return
	}
	c.removed = true
	t.count--
	if !c.authenticated.Load() {
		t.unauthenticated.Remove(c.element)
	} else if t.countByTenant[c.tenantID]--; t.countByTenant[c.tenantID] == 0 {
		delete(t.countByTenant, c.tenantID)
	}
}

type limitedListener struct {
	net.Listener
	table *connectionTable
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if added := l.table.addConnection(socket); added != nil {
			return added, nil
		}
		_ = socket.Close()
	}
}

// connection is a client's connection.
type connection struct {
	net.Conn
	table                *connectionTable
	authenticated        atomic.Bool
	unauthenticatedBytes atomic.Int64

	// Protected by table.mutex.
	element  *list.Element
	tenantID uint64 // Of the first valid token.
	removed  bool
}

// connectionAddress lets a handler find its connection, of which gRPC exposes only the addresses.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if !c.authenticated.Load() && c.unauthenticatedBytes.Add(int64(byteCount)) > maxUnauthenticatedBytes {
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

// markAuthenticated returns false if the tenant already has its part of the node's connections.
func (c *connection) markAuthenticated(tenantID uint64) bool {
	if c.authenticated.Load() {
		return true
	}
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.removed || c.authenticated.Load() {
		return true
	}
	if tenantID != sharedOwner && t.countByTenant[tenantID] >= max(1, t.maxCount/tenantDivisor) {
		return false
	}
	t.unauthenticated.Remove(c.element)
	t.countByTenant[tenantID]++
	c.tenantID = tenantID
	c.authenticated.Store(true)
	return true
}
