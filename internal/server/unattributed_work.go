package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// maxFreeWork is the unattributed work that a connection may cause before it waits.
	maxFreeWork = 20 * time.Millisecond
	// maxSavedAllowance limits what earlier requests leave for later unattributed work.
	maxSavedAllowance = 100 * time.Millisecond

	// The allowances exceed the socket reads and frames of a valid request, even with one read for each packet.
	callAllowance    = 4 * tenantlimit.CallWork
	messageAllowance = tenantlimit.CallWork
	byteAllowance    = 10 * tenantlimit.ByteWork
	// idleAllowanceDivisor gives the allowance for pings as a part of the elapsed time.
	idleAllowanceDivisor = 2000
)

// unattributedMeter paces a connection of the shared account by the work that no tenant pays for. Each request that names
// a valid tenant adds an allowance, so only a connection that sends mostly other frames and requests waits.
type unattributedMeter struct {
	payer         atomic.Pointer[tenantlimit.Account] // Of the work above maxFreeWork. Nil for another node's connection, which never waits.
	balance       atomic.Int64                        // A time.Duration: the work less the allowances.
	allowanceTime atomic.Int64                        // When awaitExcess last added the allowance for pings, or 0.
}

func (m *unattributedMeter) addWork(work time.Duration) { m.balance.Add(int64(work)) }

// addAllowance accounts for a valid request or response of byteCount bytes.
func (m *unattributedMeter) addAllowance(fixed time.Duration, byteCount int) {
	allowance := int64(fixed + time.Duration(byteCount)*byteAllowance)
	for {
		if previous := m.balance.Load(); m.balance.CompareAndSwap(previous, max(previous-allowance, -int64(maxSavedAllowance))) {
			return
		}
	}
}

// hasExcess reports whether awaitExcess may wait.
func (m *unattributedMeter) hasExcess() bool { return time.Duration(m.balance.Load()) > maxFreeWork }

// awaitExcess passes the work above maxFreeWork to m.payer, and waits while that is in debt.
func (m *unattributedMeter) awaitExcess(canceled <-chan struct{}) {
	now := int64(tenantlimit.ReadClock())
	if previous := m.allowanceTime.Swap(now); previous != 0 {
		m.addAllowance(time.Duration(now-previous)/idleAllowanceDivisor, 0)
	}
	if excess := time.Duration(m.balance.Load()) - maxFreeWork; excess > 0 {
		m.addWork(-excess)
		if payer := m.payer.Load(); payer != nil {
			payer.AwaitWork(canceled, excess)
		}
	}
}

// chargeWork charges account, or the connection if account is the shared one.
func (c *connection) chargeWork(account *tenantlimit.Account, work time.Duration) {
	switch {
	case account.IsShared():
		c.unattributed.addWork(work)
	case c.hasSeveralPayers.Load():
		account.ChargeMultiplexed(work)
	default:
		account.ChargeWork(work)
	}
}

// addAllowance is unattributedMeter.addAllowance for the call's connection, if it has one.
func (c *caller) addAllowance(fixed time.Duration, byteCount int) {
	if c.connection != nil {
		c.connection.unattributed.addAllowance(fixed, byteCount)
	}
}

// addPageAllowance covers the window updates and pings with which a client answers a page that took pageWork.
func (c *caller) addPageAllowance(pageWork time.Duration) {
	c.addAllowance(messageAllowance+2*pageWork, 0)
}

// awaitMissingTenantWork delays requestCount requests for unknown tenants, of requestWork each, instead of their connection,
// which other tenants use too. They hold resource of the shared account meanwhile, so without headroom the connection waits.
func (c *caller) awaitMissingTenantWork(ctx context.Context, resource tenantlimit.Resource, requestCount int, requestWork time.Duration) {
	const maxChargedWork = time.Millisecond // Other connections wait for at most one such charge.
	if !c.account.IsShared() || c.NodeID != 0 {
		return
	}
	for work := time.Duration(requestCount) * requestWork; work > 0 && c.account.GetHolder(resource).HasHeadroom(); work -= maxChargedWork {
		chargedWork := min(work, maxChargedWork)
		if c.server.limiter.GetUnattributedAccount().AwaitWork(ctx.Done(), chargedWork); ctx.Err() != nil {
			return
		}
		c.addAllowance(4*chargedWork, 0)
	}
}
