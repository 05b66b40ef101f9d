// Command projector tails the transfers of the ledger example and keeps account balances.
//
// It saves the balances and the positions in one atomically replaced file, so after a restart each
// transfer has been applied exactly once. It stops with an error if a tenant's log is no longer the one that it read.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/examples/internal/connection"
)

type transfer struct {
	From        string `json:"from"`
	To          string `json:"to"`
	AmountCents int64  `json:"amountCents"`
}

type projection struct {
	NextPositions map[string]client.Position `json:"nextPositions"` // By tenant.
	BalanceCents  map[string]int64           `json:"balanceCents"`  // By TENANT/ACCOUNT.
	TransferCount int                        `json:"transferCount"`
}

var errLimitReached = errors.New("transfer limit reached")

func main() {
	statePath := flag.String("state", "projection.json", "file of the balances and positions")
	transferLimit := flag.Int("transfers", 0, "exit once this many transfers are applied; 0 to run until interrupted")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: projector [-state FILE] [-transfers N] TENANT...")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runProjector(ctx, flag.Args(), *statePath, *transferLimit)
	stop()
	if err != nil && !errors.Is(err, errLimitReached) && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runProjector(ctx context.Context, tenants []string, statePath string, transferLimit int) error {
	state, err := loadProjection(statePath)
	if err != nil {
		return fmt.Errorf("load %q: %w", statePath, err)
	}
	isLimitReached := func() bool { return transferLimit > 0 && state.TransferCount >= transferLimit }
	defer func() { fmt.Printf("%d transfers applied, balances %v\n", state.TransferCount, state.BalanceCents) }()
	if isLimitReached() {
		return errLimitReached
	}
	fairlog, err := connection.NewClient(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = fairlog.Close() }()

	request := client.TailRequest{Positions: map[string]client.Position{}}
	for _, tenant := range tenants {
		request.Positions[tenant] = state.NextPositions[tenant]
	}
	return fairlog.Tail(ctx, request, func(batch client.TailBatch) error {
		if err := state.applyBatch(batch); err != nil {
			return fmt.Errorf("tenant %q: %w", batch.Tenant, err)
		}
		if err := state.saveFile(statePath); err != nil {
			return err
		}
		if isLimitReached() {
			return errLimitReached
		}
		return nil
	})
}

// applyBatch applies whole appends, so the saved state never has half of one.
func (p *projection) applyBatch(batch client.TailBatch) error {
	if batch.Err != nil {
		return batch.Err
	}
	for _, record := range batch.Records {
		if record.Offset != record.AppendFirstOffset {
			continue // The copy of the transfer in the payee's stream.
		}
		var decoded transfer
		if err := json.Unmarshal(record.Data, &decoded); err != nil {
			return fmt.Errorf("decode offset %d: %w", record.Offset, err)
		}
		p.BalanceCents[batch.Tenant+"/"+decoded.From] -= decoded.AmountCents
		p.BalanceCents[batch.Tenant+"/"+decoded.To] += decoded.AmountCents
		p.TransferCount++
	}
	p.NextPositions[batch.Tenant] = batch.NextPosition
	return nil
}

func loadProjection(path string) (*projection, error) {
	state := &projection{NextPositions: map[string]client.Position{}, BalanceCents: map[string]int64{}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return state, decoder.Decode(state)
}

// saveFile does not fsync: after a power loss, delete the file and the projection is rebuilt from the log.
func (p *projection) saveFile(path string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
