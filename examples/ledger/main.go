// Command ledger records transfers exactly once, and recovers from unknown outcomes.
//
// It gives some attempts a timeout that is too short, so that the recovery runs on a healthy
// cluster. Each transfer's ID is its idempotency key, so running it again stores nothing new.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/examples/internal/connection"
)

type transfer struct {
	From        string `json:"from"`
	To          string `json:"to"`
	AmountCents int64  `json:"amountCents"`
}

func main() {
	tenant := flag.String("tenant", "ledger", "an existing tenant")
	transferCount := flag.Int("transfers", 100, "number of transfers")
	flag.Parse()
	if err := runLedger(context.Background(), *tenant, *transferCount); err != nil {
		log.Fatal(err)
	}
}

func runLedger(ctx context.Context, tenant string, transferCount int) error {
	fairlog, err := connection.NewClient(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = fairlog.Close() }()

	accounts := []string{"checking", "savings", "fees"}
	recoveryCount := 0
	for index := range transferCount {
		data, err := json.Marshal(transfer{From: accounts[index%3], To: accounts[(index+1)%3], AmountCents: int64(index + 1)})
		if err != nil {
			return err
		}
		request := client.AppendRequest{Tenant: tenant, Key: fmt.Sprint("transfer-", index), Records: [][]byte{data}}
		if index%10 == 9 {
			request.Retry = &client.RetryPolicy{Attempts: 1, Timeout: 100 * time.Microsecond}
		}
		offset, isRecovered, err := storeTransfer(ctx, fairlog, request)
		if err != nil {
			return fmt.Errorf("store %s: %w", request.Key, err)
		}
		if isRecovered {
			recoveryCount++
			fmt.Printf("%s: recovered, at offset %d\n", request.Key, offset)
		}
	}
	fmt.Printf("%d transfers stored, %d of them after a failed call\n", transferCount, recoveryCount)
	return nil
}

// storeTransfer appends request exactly once, and returns its offset.
func storeTransfer(ctx context.Context, fairlog *client.Client, request client.AppendRequest) (offset uint64, isRecovered bool, err error) {
	result, err := fairlog.Append(ctx, request)
	if err == nil {
		return result.FirstOffset, false, nil
	}
	// A real ledger saves the key, the tenant ID and this time before it sends, to recover from its own crash too.
	request.TenantID, request.FirstSentTime, request.Retry = result.TenantID, result.FirstSentTime, nil

	// ErrKeyFenced means that an earlier run crashed between ResolveKey and its new attempt.
	if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrKeyFenced) {
		resolution, err := fairlog.ResolveKey(ctx, client.KeyRequest{
			Tenant: request.Tenant, TenantID: request.TenantID, Key: request.Key, FirstSentTime: request.FirstSentTime,
		})
		switch {
		case err != nil:
			return 0, false, fmt.Errorf("outcome is still unknown: %w", err)
		case resolution.State == client.KeyStored:
			return resolution.FirstOffset, true, nil
		case resolution.State != client.KeyNotStored:
			return 0, false, fmt.Errorf("key state is %v: reconcile the transfer from the log", resolution.State)
		}
		// No earlier attempt can be stored now, so the ledger could also decline the transfer here.
		request.FenceToken = resolution.FenceToken
	} else if !errors.Is(err, client.ErrNotStored) {
		return 0, false, err // ErrKeyConflict: the ID was used for another transfer.
	}
	result, err = fairlog.Append(ctx, request)
	return result.FirstOffset, true, err
}
