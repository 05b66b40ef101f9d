package gate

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
