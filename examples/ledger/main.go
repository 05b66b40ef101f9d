// Command ledger decides transfers exactly once and never overdraws an account, however many instances run at once.
//
// The log is the only shared state. An instance reads it, decides a series of transfers against the balances, and
// pipelines the decisions. Each has the offset that it was decided for as its ExpectedOffset, and the Writer stores
// none after one that fails. So a decision is stored only behind the records that it took into account. After a
// conflict or an unknown outcome, the instance reads the log again, and decides the transfers that it lacks.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"

	"github.com/hollowmere/fairlog/examples/internal/connection"
)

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
	accounts := []string{"checking", "savings", "fees"}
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

	l := &ledger{fairlog: fairlog, tenant: tenant, balances: balances{}, isDeclinedByID: map[string]bool{}}
	declinedCount := 0
	for series := range slices.Chunk(transfers, maxPipelinedCount) {
		if err := l.decideTransfers(ctx, series); err != nil {
			return err
		}
		for _, decided := range series {
			if l.isDeclinedByID[decided.ID] {
				declinedCount++
			}
		}
	}
	fmt.Printf("%d transfers decided, %d of them declined; balances %v\n", len(transfers), declinedCount, l.balances)
	return nil
}
