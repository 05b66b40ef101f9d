// Command projector consumes the entries of the ledger example, in all tenants with a prefix, and keeps account balances.
//
// The cluster stores its positions, so a batch can arrive twice after a crash. Each account remembers the version of its
// last entry, which makes the repeat harmless. A recovery can discard records and reuse their versions, so the state also
// has its own position in each log, and checks it. 'fairlog consumer lag projector' shows how far behind it is.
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
	"path/filepath"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/examples/internal/connection"
)

// entry is a record in the stream of the payer or the payee.
type entry struct {
	From        string `json:"from"`
	AmountCents int64  `json:"amountCents"`
}

type account struct {
	TenantID     uint64 `json:"tenantId"`
	Version      uint64 `json:"version"` // Of the last applied entry.
	BalanceCents int64  `json:"balanceCents"`
}

type projection struct {
	Accounts      map[string]account         `json:"accounts"`  // By TENANT/ACCOUNT.
	Positions     map[string]client.Position `json:"positions"` // By tenant: after the last applied record.
	TransferCount int                        `json:"transferCount"`
}

var errLimitReached = errors.New("transfer limit reached")

func main() {
	var request client.ConsumeRequest
	flag.StringVar(&request.Consumer, "consumer", "projector", "name under which the cluster stores the positions")
	flag.StringVar(&request.TenantPrefix, "tenant-prefix", "", "follow the tenants whose names start with this text, including new ones")
	statePath := flag.String("state", "projection.json", "file of the balances")
	transferLimit := flag.Int("transfers", 0, "exit once this many transfers are applied; 0 to run until interrupted")
	flag.Parse()
	request.Tenants, request.AllTenants = flag.Args(), flag.NArg() == 0
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runProjector(ctx, request, *statePath, *transferLimit)
	stop()
	if err != nil && !errors.Is(err, errLimitReached) && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runProjector(ctx context.Context, request client.ConsumeRequest, statePath string, transferLimit int) error {
	state, err := loadProjection(statePath)
	if err != nil {
		return fmt.Errorf("load %q: %w", statePath, err)
	}
	isLimitReached := func() bool { return transferLimit > 0 && state.TransferCount >= transferLimit }
	defer func() { fmt.Printf("%d transfers applied to %d accounts\n", state.TransferCount, len(state.Accounts)) }()
	if isLimitReached() {
		return errLimitReached
	}
	fairlog, err := connection.NewClient(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = fairlog.Close() }()

	for tenant := range state.Positions {
		if err := state.checkPosition(ctx, fairlog, tenant); err != nil {
			return err
		}
	}
	if err := confirmPositions(ctx, fairlog, request); err != nil {
		return err
	}
	return fairlog.Consume(ctx, request, func(batch client.TailBatch) error {
		if saved, exists := state.Positions[batch.Tenant]; exists && saved.LogEpoch != batch.NextPosition.LogEpoch {
			if err := state.checkPosition(ctx, fairlog, batch.Tenant); err != nil {
				return err
			}
		}
		if err := state.applyBatch(batch); err != nil {
			return fmt.Errorf("tenant %q: %w", batch.Tenant, err)
		}
		// The state must be durable before this function returns, because the position is committed afterwards.
		if err := state.saveFile(statePath); err != nil || !isLimitReached() {
			return err
		}
		return &client.PartialBatchError{HandledCount: len(batch.Records), Err: errLimitReached}
	})
}

// checkPosition fails if a recovery or a restore has discarded an applied record. The consumer only shows that one may have,
// because its commits are lost together with the records.
func (p *projection) checkPosition(ctx context.Context, fairlog *client.Client, tenant string) error {
	_, err := fairlog.Read(ctx, client.ReadRequest{Tenant: tenant, Position: p.Positions[tenant], MaxBytes: 1})
	if _, isTrimmed := errors.AsType[*client.OffsetTrimmedError](err); err == nil || isTrimmed || errors.Is(err, client.ErrTenantNotFound) {
		return nil
	}
	return fmt.Errorf("tenant %q: check the state's position %v: %w", tenant, p.Positions[tenant], err)
}

// confirmPositions lets Consume start after a recovery or a restore. It requires that the state has no discarded record.
func confirmPositions(ctx context.Context, fairlog *client.Client, request client.ConsumeRequest) error {
	lag, err := fairlog.GetConsumerLag(ctx, client.ConsumerLagRequest{Name: request.Consumer, Tenants: request.Tenants, TenantPrefix: request.TenantPrefix})
	for _, consumer := range lag.Consumers {
		if err == nil && consumer.DiscardedOffset != nil {
			_, err = fairlog.PutConsumer(ctx, client.PutConsumerRequest{
				Tenant: consumer.Tenant, Name: consumer.Name, ExpectedGeneration: consumer.Generation,
				Position: consumer.Position.WithOffset(*consumer.DiscardedOffset),
			})
		}
	}
	return err
}

func (p *projection) applyBatch(batch client.TailBatch) error {
	for _, record := range batch.Records {
		name := batch.Tenant + "/" + record.Stream
		current, exists := p.Accounts[name]
		var decoded entry
		switch err := json.Unmarshal(record.Data, &decoded); {
		case err != nil || record.Stream == "":
			return errors.Join(fmt.Errorf("offset %d is not an entry of an account", record.Offset), err)
		case exists && current.TenantID != batch.NextPosition.TenantID:
			return fmt.Errorf("account %s is that of a deleted tenant of the same name: %w", name, client.ErrTenantNotFound)
		case record.StreamVersion <= current.Version:
			continue
		case record.StreamVersion > current.Version+1:
			return fmt.Errorf("the state lacks version %d of account %s: to rebuild it, use a new file and a new consumer", current.Version+1, name)
		case record.Stream == decoded.From:
			current.BalanceCents -= decoded.AmountCents
			p.TransferCount++
		default:
			current.BalanceCents += decoded.AmountCents
		}
		current.TenantID, current.Version = batch.NextPosition.TenantID, record.StreamVersion
		p.Accounts[name], p.Positions[batch.Tenant] = current, batch.NextPosition
	}
	return nil
}

func loadProjection(path string) (*projection, error) {
	state := &projection{Accounts: map[string]account{}, Positions: map[string]client.Position{}}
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

// saveFile replaces the file atomically and durably.
func (p *projection) saveFile(path string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(path+".new", data, 0o600), syncPath(path+".new")); err != nil {
		return err
	}
	return errors.Join(os.Rename(path+".new", path), syncPath(filepath.Dir(path)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
