// Command ledger decides transfers exactly once and never overdraws an account, however many instances run at once.
//
// Each account is a stream, whose newest record has its balance. A transfer reads both accounts, and appends to both
// with the versions that it has read as its ExpectedVersions. So it is stored only if neither has changed, and transfers
// between other accounts never delay it. After a mismatch or an unknown outcome, it reads the accounts again.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	"github.com/hollowmere/fairlog/examples/internal/connection"
)

var accounts = []string{"checking", "savings", "fees"}

func main() {
	tenant := flag.String("tenant", "ledger", "an existing tenant")
	transferCount := flag.Int("transfers", 100, "number of transfers")
	prefix := flag.String("prefix", "transfer", "start of the transfer IDs; instances with the same one submit the same transfers")
	flag.Parse()
	if err := runLedger(context.Background(), *tenant, generateTransfers(*prefix, *transferCount)); err != nil {
		log.Fatal(err)
	}
}

// generateTransfers returns deposits and payments, of which some exceed the payer's balance.
func generateTransfers(prefix string, count int) (transfers []transfer) {
	for index := range count {
		next := transfer{fmt.Sprint(prefix, "-", index), accounts[index%3], accounts[(index+1)%3], int64(10 + index%7*20)}
		if index%10 == 0 {
			next.From = externalAccount
		}
		transfers = append(transfers, next)
	}
	return transfers
}

func runLedger(ctx context.Context, tenant string, transfers []transfer) error {
	fairlog, err := connection.NewClient(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = fairlog.Close() }()

	l, declinedCount := &ledger{fairlog: fairlog, tenant: tenant}, 0
	for _, requested := range transfers {
		isDeclined, err := l.decideTransfer(ctx, requested)
		if err != nil {
			return fmt.Errorf("transfer %s: %w", requested.ID, err)
		}
		if isDeclined {
			declinedCount++
		}
	}
	balances := map[string]int64{}
	for _, name := range accounts {
		current, err := l.readAccount(ctx, name)
		if err != nil {
			return err
		}
		balances[name] = current.balanceCents
	}
	fmt.Printf("%d transfers decided, %d of them declined; balances %v\n", len(transfers), declinedCount, balances)
	return nil
}
