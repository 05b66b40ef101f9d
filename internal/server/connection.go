package server

import (
	"cmp"
	"container/list"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// maxUnauthenticatedBytes is what a connection may send before one of its requests has a valid
// token. These bytes are discarded, not buffered. The limit exceeds one stream window, so that a
// client with a bad token receives its error before the connection closes.
const maxUnauthenticatedBytes = 2 * streamWindowBytes

var errUnauthenticatedBytes = errors.New("connection sent too many bytes without a valid token")

// connectionTable limits the client sockets of a node to a few more than the pool tenantlimit.Connections.
// A socket outside that pool can present a token, receive a refusal, and serve an operator. At the
// limit a new one replaces it: the oldest that was refused, or else the oldest from the same address
// that waits for its handshake, or else the oldest of all.
type connectionTable struct {
	maxCount  int
	anonymous *tenantlimit.Account // Pays for the reads of a connection without a payer.
	// retainsPages keeps each pageReader from dropping its page. Only tests set it.
	retainsPages atomic.Bool
	// shortenedPageCount counts the pages that a lack of tenantlimit.ResponseBytes has limited to less than defaultReadBytes.
	shortenedPageCount atomic.Uint64
	poller             streamPoller

	mutex            sync.Mutex
	all              list.List // Of *connection.
	pending, refused list.List // Of *connection, oldest first.
}

func (t *connectionTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.all.Len()
}

func (t *connectionTable) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := make([]*connection, 0, t.all.Len())
	for element := t.all.Front(); element != nil; element = element.Next() {
		connections = append(connections, element.Value.(*connection))
	}
	return connections
}

// addConnection returns nil if the table is full and has no connection to replace. It requires t.mutex.
func (t *connectionTable) addConnection(socket net.Conn, oldestOfSource *list.Element) *connection {
	if t.all.Len() >= t.maxCount {
		oldest := cmp.Or(t.refused.Front(), oldestOfSource, t.pending.Front())
		if oldest == nil {
			return nil
		}
		evicted := oldest.Value.(*connection)
		t.removeConnection(evicted)
		_ = evicted.closeSocket()
	}
	added := &connection{Conn: socket, table: t, closed: make(chan struct{})}
	added.moveToList(&t.pending)
	added.tableElement = t.all.PushBack(added)
	return added
}

// removeConnection requires t.mutex.
func (t *connectionTable) removeConnection(c *connection) {
	if c.isRemoved {
		return
	}
	c.isRemoved = true
	close(c.closed)
	t.all.Remove(c.tableElement)
	c.leaveSourceQueue()
	c.moveToList(nil)
	c.releaseReservation()
}

// connection is a client's connection.
type connection struct {
	net.Conn
	polled               atomic.Pointer[socketpoll.Socket] // Unless nil, it has replaced Conn, which is closed.
	table                *connectionTable
	closed               chan struct{}
	unauthenticatedBytes atomic.Int64
	unpaidReadWork       atomic.Int64 // A time.Duration. See payForAnonymousRead.
	isKept               atomic.Bool  // The table will not replace it.
	isMisdirected        atomic.Bool  // checkRecipient has scheduled its end.
	// payer is charged for each read, and delays it while it is in debt. It is the account of the last valid token.
	payer            atomic.Pointer[tenantlimit.Account]
	hasSeveralPayers atomic.Bool // It has multiplexed the calls of several accounts.
	unattributed     unattributedMeter

	streams atomic.Pointer[streamTable] // Nil unless it is a gRPC connection.
	// freeFrameCount is what it may still send without a payer and without a wait. Only its reader uses it.
	freeFrameCount int

	lastPages lastPages
	batch     recordBatch

	// Protected by table.mutex.
	list         *list.List // Nil once the connection cannot be replaced.
	element      *list.Element
	owner        *tenantlimit.Account // Holds the connection's reservation.
	ownerClaims  *auth.Claims         // The last token of owner.
	payerClaims  *auth.Claims         // The last token.
	calls        []listedCall         // In no order.
	tableElement *list.Element
	isRemoved    bool
	queue        *sourceQueue // Nil once the handshake has started.
	queueElement *list.Element
}

type listedCall struct {
	*caller
	tokenAccount *tenantlimit.Account
}

// connectionAddress lets a handler find its connection, of which gRPC exposes only the addresses.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// Read leaves the excess of a tenant that is in debt in the kernel's buffers, and so in its clients.
func (c *connection) Read(buffer []byte) (byteCount int, err error) {
	polled := c.polled.Load()
	if polled != nil {
		byteCount, err = polled.Read(buffer)
	} else {
		byteCount, err = c.Conn.Read(buffer)
	}
	work := tenantlimit.SocketReadWork + time.Duration(byteCount)*tenantlimit.ByteWork
	switch payer := c.payer.Load(); {
	case byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded): // Any other error, such as a disconnection, is work too.
	case payer == nil:
		if c.unauthenticatedBytes.Add(int64(byteCount)) > maxUnauthenticatedBytes {
			return 0, errUnauthenticatedBytes
		}
		if polled == nil || !polled.IsNonblocking {
			c.payForAnonymousRead(byteCount)
		}
	case polled != nil && polled.IsNonblocking: // The caller has checked mustWait.
		c.chargeWork(payer, work)
	default:
		c.awaitWork(payer, c.closed, work)
	}
	return byteCount, err
}

// payForAnonymousRead waits only after handshakeWork, so that a flood without a token does not delay a client's first token.
// A byte costs more than a tenant's, because it can be part of a tiny chunk or TLS record.
func (c *connection) payForAnonymousRead(byteCount int) {
	work := tenantlimit.SocketReadWork + time.Duration(byteCount)*tenantlimit.RefusalByteWork
	if c.unpaidReadWork.Load() < int64(handshakeWork) {
		c.unpaidReadWork.Add(int64(work))
	} else {
		c.table.anonymous.AwaitWork(c.closed, work)
	}
}

func (c *connection) Write(data []byte) (int, error) {
	if polled := c.polled.Load(); polled != nil {
		return polled.Write(data)
	}
	return c.batch.writeOrCollect(c.Conn, data)
}

// mustWait reports whether the next read may have to wait for processor time.
func (c *connection) mustWait() bool {
	payer := c.payer.Load()
	return payer == nil || payer.HasDebt() || payer.IsShared() && c.unattributed.hasExcess()
}

// replaceSocket continues the connection on a duplicate of its socket, which has no deadlines.
func (c *connection) replaceSocket(polled *socketpoll.Socket) {
	if c.polled.Store(polled); c.Conn.Close() != nil { // closeSocket may have missed the duplicate.
		polled.Close()
	}
}

func (c *connection) closeSocket() error {
	err := c.Conn.Close()
	if polled := c.polled.Load(); polled != nil {
		polled.Close()
		return nil
	}
	return err
}

// awaitWork stops the connection while account is in debt, and then charges work.
func (c *connection) awaitWork(account *tenantlimit.Account, canceled <-chan struct{}, work time.Duration) {
	switch {
	case account.IsShared():
		c.unattributed.addWork(work)
		c.unattributed.awaitExcess(canceled)
	case c.hasSeveralPayers.Load():
		account.AwaitMultiplexed(canceled, work)
	default:
		account.AwaitWork(canceled, work)
	}
}

func (c *connection) Close() error {
	c.table.mutex.Lock()
	c.table.removeConnection(c)
	c.table.mutex.Unlock()
	return c.closeSocket()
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

// addCall lists call until removeCall, even if it fails, and counts the connection against the call's account
// unless it is counted already.
func (c *connection) addCall(call *caller) *fairlogv1.Failure {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.isRemoved {
		return newUnavailable("the connection is closed")
	}
	call.listIndex, c.payerClaims = len(c.calls), call.Claims
	c.calls = append(c.calls, listedCall{call, call.account})
	c.payer.CompareAndSwap(nil, call.account) // releaseEndedTokens can have cleared it since payForCall.
	return c.reserveFor(call.account, call.Claims)
}

// setPayer takes the account and the token of one of the connection's calls.
func (c *connection) setPayer(account *tenantlimit.Account, claims *auth.Claims) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.payerClaims = claims
	c.payer.Store(account)
}

func (c *connection) removeCall(call *caller) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if index, lastIndex := call.listIndex, len(c.calls)-1; index <= lastIndex && c.calls[index].caller == call {
		c.calls[index] = c.calls[lastIndex]
		c.calls[index].listIndex = index
		c.calls = slices.Delete(c.calls, lastIndex, lastIndex+1)
	}
}

func (c *connection) listCalls() (calls []*caller) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	for _, listed := range c.calls {
		calls = append(calls, listed.caller)
	}
	return calls
}

// reserveFor requires table.mutex.
func (c *connection) reserveFor(account *tenantlimit.Account, claims *auth.Claims) *fairlogv1.Failure {
	if c.list != nil {
		if failure := account.TryAcquire(tenantlimit.Connections, 1); failure != nil {
			return failure
		}
		c.owner = account
		c.isKept.Store(true)
		c.moveToList(nil)
	}
	if c.owner == account {
		c.ownerClaims = claims
	}
	return nil
}

// releaseReservation requires table.mutex.
func (c *connection) releaseReservation() {
	if c.owner != nil {
		c.owner.Release(tenantlimit.Connections, 1)
		c.owner, c.ownerClaims = nil, nil
	}
}

// releaseEndedTokens stops charging the connection to a tenant whose token is no longer valid. The connection passes to
// a call with a valid token, or else is like one that never had a token. It stays open for a renewed one.
func (c *connection) releaseEndedTokens(isValid func(*auth.Claims) bool) {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	hasEnded := func(claims *auth.Claims) bool { return claims != nil && !isValid(claims) }
	if c.isRemoved || !hasEnded(c.ownerClaims) && !hasEnded(c.payerClaims) {
		return
	}
	var account *tenantlimit.Account
	var claims *auth.Claims
	if c.owner != nil && isValid(c.ownerClaims) {
		account, claims = c.owner, c.ownerClaims
	}
	for _, call := range c.calls {
		if account == nil && isValid(call.Claims) {
			account, claims = call.tokenAccount, call.Claims
		}
	}
	if account == nil && len(c.calls) > 0 { // sweepCall is ending them.
		return
	}
	c.payerClaims = claims
	c.unauthenticatedBytes.Store(0)
	c.unpaidReadWork.Store(0)
	c.payer.Store(account)
	if c.owner != nil && c.owner != account {
		c.releaseReservation()
		c.isKept.Store(false)
		c.moveToList(&c.table.refused)
	}
	if account != nil {
		_ = c.reserveFor(account, claims) // At the account's limit, the connection stays replaceable.
	}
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
