// Package tenantlimit bounds what one tenant takes of a node before admission: its memory, connections,
// calls, processor time and event loop time.
//
// Each tenant has one Account, however many connections it uses. The account holds its part of each
// pool (resource.go), meters its work off the loop (work.go), admits its point appends and sizes its
// clients' windows (append.go), and has a queue in the inbox of each shard (inbox.go).
// Everything here is safe for concurrent use.
package tenantlimit

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

const (
	// minPrunedCount is the number of accounts below which those of deleted tenants are kept.
	minPrunedCount = 1024
	// minWeight keeps a tenant without a guaranteed rate served.
	minWeight = 1024
)

// Options configures a Limiter.
type Options struct {
	Shards []nodeapi.Shard
	// GetShardIndex is nodeapi.Engine.GetShardIndex.
	GetShardIndex func(groupID uint32) int
	Metadata      *metadata.State

	CoreCount       float64 // A cgroup's quota can be a fraction.
	ConnectionCount int
	CallCount       int
	RequestBytes    int
}

// Limiter has the pools and the accounts of one node.
type Limiter struct {
	// MaxThrottleTime is the longest time for which a refusal is repeated without asking the engine. It is fixed at the first append.
	MaxThrottleTime time.Duration
	// MaxStreamWaitTime is how long a stream waits for key checks in each second. Longer waits would turn the refusals of its
	// unread appends into timeouts. It is fixed at the first append.
	MaxStreamWaitTime time.Duration

	options       Options
	pools         [resourceCount]pool
	inboxes       []*Inbox // By shard index.
	shared        *Account
	anonymous     *Account
	handshakes    *Account
	frames        *Account
	unattributed  *Account
	delayedCount  atomic.Int32 // Accounts that wait for processor time.
	delayedWeight atomic.Int64 // The sum of their weights.
	// firstAppendBytes is the moving average, weighted by size, of what the scarce AppendBytes has granted to tenants that held nothing.
	firstAppendBytes atomic.Int64

	countBusyGoroutines func() int
	idleDeadline        atomic.Int64 // Until when the last sample with an idle processor rules out saturation.

	mutex      sync.RWMutex
	accounts   map[uint64]*Account
	pruneCount int // The number of accounts at which those of deleted tenants are dropped.
}

// Account is what one tenant holds of a node.
type Account struct {
	// A point append accesses only the fields up to holders[AppendBytes]. See PrefetchAccount.
	limiter           *Limiter
	tenantID          uint64 // 0 for the shared account.
	throttle          atomic.Pointer[throttle]
	route             atomic.Uint64 // See FindInbox.
	weight            atomic.Uint64 // The guaranteed rate.
	limitRate         atomic.Uint64
	shareRate         atomic.Uint64 // From the engine's last result.
	halfSharePaidTime atomic.Int64  // When half of its share covers its finished appends.
	meter             workMeter
	holders           [resourceCount]fairpool.Holder

	// tailCalls is a second part of Calls, for calls that stay open until their client ends them.
	tailCalls fairpool.Holder
	// HasEvictedUpload is set when a slow bulk append is refused after it has yielded its memory.
	HasEvictedUpload atomic.Bool

	metadataVersion   atomic.Uint64 // At which weight was computed.
	overShareDeadline atomic.Int64  // Until when the tenant counts as over its share, by a result of the engine.
	backlogDeadline   atomic.Int64  // Until when a low limit_rate bounds its windows, by a result that had queued.
	uncountedRefusals atomic.Uint64
	largePageDeadline atomic.Int64    // Until when HasReadLargePage is true.
	queues            []*accountQueue // By shard index. See Inbox.getQueue.
}

// New returns a Limiter whose pools are empty.
func New(options Options) *Limiter {
	l := &Limiter{MaxThrottleTime: maxThrottleTime, options: options, accounts: map[uint64]*Account{}, pruneCount: minPrunedCount}
	l.MaxStreamWaitTime = maxStreamWaitTime
	l.createPools()
	for index, shard := range options.Shards {
		l.inboxes = append(l.inboxes, newInbox(index, shard))
	}
	l.shared, l.anonymous, l.handshakes = l.newAccount(0), l.newAccount(math.MaxUint64), l.newAccount(math.MaxUint64)
	l.frames, l.unattributed = l.newAccount(math.MaxUint64), l.newAccount(math.MaxUint64)
	l.countBusyGoroutines = countBusyGoroutines
	return l
}

func (l *Limiter) newAccount(tenantID uint64) *Account {
	account := &Account{limiter: l, tenantID: tenantID, queues: make([]*accountQueue, len(l.inboxes))}
	account.weight.Store(minWeight)
	for resource := range account.holders {
		account.holders[resource] = fairpool.Holder{Pool: l.pools[resource].Pool, IsShared: tenantID == 0}
	}
	account.tailCalls.Pool = l.pools[Calls].Pool
	return account
}

// GetAccount returns a tenant's account. For the ID 0 it returns the shared account, which pays for
// what a token for all tenants does until the tenant is known.
func (l *Limiter) GetAccount(tenantID uint64) *Account {
	if tenantID == 0 {
		return l.shared
	}
	l.mutex.RLock()
	account := l.accounts[tenantID]
	l.mutex.RUnlock()
	if account == nil {
		account = l.addAccount(tenantID)
	}
	state := l.options.Metadata
	if version := state.GetVersion(); account.metadataVersion.Load() != version {
		account.metadataVersion.Store(version)
		if tenant := state.GetTenant(tenantID); tenant != nil {
			account.weight.Store(max(state.GetGuaranteedRate(tenant), minWeight))
			account.limitRate.Store(tenant.LimitRate)
		}
	}
	return account
}

// GetAnonymousAccount returns the account that pays for calls without a valid token.
func (l *Limiter) GetAnonymousAccount() *Account { return l.anonymous }

// GetFrameAccount returns the account that pays for socket reads and HTTP/2 frames before a valid token. A connection can send
// thousands at a time, so calls without a token, such as health checks, must not wait in the same queue.
func (l *Limiter) GetFrameAccount() *Account { return l.frames }

// GetUnattributedAccount returns the account that pays for a connection of the shared account whose frames and requests
// mostly have no valid tenant, and for the excess in Account.AwaitMultiplexed.
func (l *Limiter) GetUnattributedAccount() *Account { return l.unattributed }

// GetHandshakeAccount returns the account that pays for new connections.
func (l *Limiter) GetHandshakeAccount() *Account { return l.handshakes }

func (l *Limiter) addAccount(tenantID uint64) *Account {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.accounts) >= l.pruneCount {
		maps.DeleteFunc(l.accounts, func(id uint64, account *Account) bool {
			return l.options.Metadata.GetTenant(id) == nil && account.holders[Connections].GetUsed() == 0
		})
		l.pruneCount = max(2*len(l.accounts), minPrunedCount)
	}
	if l.accounts[tenantID] == nil {
		l.accounts[tenantID] = l.newAccount(tenantID)
	}
	return l.accounts[tenantID]
}

// IsShared reports whether a is the shared account.
func (a *Account) IsShared() bool { return a.tenantID == 0 }

var clockOrigin = time.Now()

// ReadClock returns the monotonic time that the methods of this package take as now.
func ReadClock() time.Duration { return time.Since(clockOrigin) }
