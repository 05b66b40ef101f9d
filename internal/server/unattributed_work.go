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

	// The allowances are the most that a valid request pays. They exceed its socket reads and frames, even with one read for each packet.
	callAllowance    = 4 * tenantlimit.CallWork
	messageAllowance = tenantlimit.CallWork
	byteAllowance    = 10 * tenantlimit.ByteWork
	// idleAllowanceDivisor gives the allowance for pings as a part of the elapsed time.
	idleAllowanceDivisor = 2000
)

// unattributedMeter paces a connection of the shared account by the work that no tenant pays for. The tenant of each valid
// request pays for that work up to an allowance, so only a connection that sends mostly other frames and requests waits.
type unattributedMeter struct {
	payer         atomic.Pointer[tenantlimit.Account] // Of the work above maxFreeWork. Nil for another node's connection, which never waits.
	balance       atomic.Int64                        // A time.Duration: the work that nobody has paid for.
	allowanceTime atomic.Int64                        // When awaitExcess last added the allowance for pings, or 0.
}

func (m *unattributedMeter) addWork(work time.Duration) { m.balance.Add(int64(work)) }

// takeWork subtracts up to maxWork from the balance, and returns what it has subtracted.
func (m *unattributedMeter) takeWork(maxWork time.Duration) time.Duration {
	for {
		previous := m.balance.Load()
		if work := max(min(previous, int64(maxWork)), 0); work == 0 || m.balance.CompareAndSwap(previous, previous-work) {
			return time.Duration(work)
		}
	}
}

// attributeWork moves up to allowance from the balance to account, unless that is too far in debt to pay, and returns what it has moved.
func (m *unattributedMeter) attributeWork(account *tenantlimit.Account, allowance time.Duration) (work time.Duration) {
	if m.balance.Load() > 0 && m.payer.Load() != nil && account.CanPayMultiplexed() {
		work = m.takeWork(allowance)
		account.ChargeWork(work)
	}
	return work
}

// hasExcess reports whether awaitExcess may wait.
func (m *unattributedMeter) hasExcess() bool { return time.Duration(m.balance.Load()) > maxFreeWork }

// awaitExcess passes the work above maxFreeWork to m.payer, and waits while that is in debt.
func (m *unattributedMeter) awaitExcess(canceled <-chan struct{}) {
	now := int64(tenantlimit.ReadClock())
	if previous := m.allowanceTime.Swap(now); previous != 0 {
		m.takeWork(time.Duration(now-previous) / idleAllowanceDivisor)
	}
	if excess := time.Duration(m.balance.Load()) - maxFreeWork; excess > 0 {
		excess = m.takeWork(excess)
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

// attributeWork is unattributedMeter.attributeWork for a valid request of byteCount bytes, if the call has a connection.
func (c *caller) attributeWork(account *tenantlimit.Account, fixedAllowance time.Duration, byteCount int) time.Duration {
	if c.connection == nil {
		return 0
	}
	return c.connection.unattributed.attributeWork(account, fixedAllowance+time.Duration(byteCount)*byteAllowance)
}

// attributePageWork charges account for the window updates and pings with which a client answers pages. The page took pageWork.
func (c *caller) attributePageWork(account *tenantlimit.Account, pageWork time.Duration) time.Duration {
	return c.attributeWork(account, messageAllowance+2*pageWork, 0)
}

// awaitMissingTenantWork delays requestCount requests for unknown tenants, of requestWork each, instead of their connection,
// which other tenants use too. They hold resource of the shared account meanwhile, so without headroom the connection waits.
func (c *caller) awaitMissingTenantWork(ctx context.Context, resource tenantlimit.Resource, requestCount int, requestWork time.Duration) {
	const maxChargedWork = time.Millisecond // Other connections wait for at most one such charge and its allowance.
	if !c.account.IsShared() || c.NodeID != 0 {
		return
	}
	for work := time.Duration(requestCount) * requestWork; work > 0 && c.account.GetHolder(resource).HasHeadroom(); work -= maxChargedWork {
		chargedWork, payer := min(work, maxChargedWork), c.server.limiter.GetUnattributedAccount()
		if payer.AwaitWork(ctx.Done(), chargedWork); ctx.Err() != nil {
			return
		}
		c.attributeWork(payer, 4*chargedWork, 0)
	}
}
