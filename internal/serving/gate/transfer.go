package gate

import "time"

// maxTransferCount limits a tenant's reads in storage. The size of each, up to 16 MiB, is charged only when it ends.
const maxTransferCount = 4

// Transfer is one read's turn in storage. It implements nodeapi.Transfer, and is used on the event loop.
type Transfer struct {
	account *Account
	hasSlot bool
}

// NewTransfer returns a Transfer that the tenant pays for.
func (a *Account) NewTransfer() *Transfer { return &Transfer{account: a} }

// AwaitTurn runs start on the loop once the tenant has paid for its earlier reads, and has few others in storage.
func (t *Transfer) AwaitTurn(start func()) {
	a := t.account
	t.hasSlot = true
	if a.meter.getDelay() <= maxStartedWorkDelay {
		select {
		case a.transfers <- struct{}{}:
			start()
			return
		default:
		}
	}
	go func() {
		a.transfers <- struct{}{}
		a.AwaitDecoding(nil, 0)
		a.Post(start)
	}()
}

// Finish ends the transfer of a read that has been answered and charged.
func (t *Transfer) Finish() {
	if t.hasSlot {
		<-t.account.transfers
	}
}

// largePageMemoryTime exceeds the debt that a tenant's concurrent reads can leave.
const largePageMemoryTime = 10 * time.Second

// RecordLargePage makes HasReadLargePage true for largePageMemoryTime.
func (a *Account) RecordLargePage() {
	a.largePageDeadline.Store(int64(ReadClock() + largePageMemoryTime))
}

// HasReadLargePage predicts whether the tenant's next page is large.
func (a *Account) HasReadLargePage() bool { return int64(ReadClock()) < a.largePageDeadline.Load() }
