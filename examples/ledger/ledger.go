package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/client"
)

const (
	// externalAccount is the source of deposits, and the only account whose balance may be negative.
	externalAccount   = "external"
	maxPipelinedCount = 64
)

type transfer struct {
	ID          string `json:"-"` // The idempotency key.
	From        string `json:"from"`
	To          string `json:"to"`
	AmountCents int64  `json:"amountCents"`
}

// decision is one record. A declined transfer is stored too, with an AmountCents of 0, so that a repeat of it
// is declined whatever the balance is by then.
type decision struct {
	transfer
	DeclinedCents int64 `json:"declinedCents,omitempty"`
}

// balances has cents by account.
type balances map[string]int64

func (b balances) decideTransfer(requested transfer) decision {
	decided := decision{transfer: requested}
	if requested.From != externalAccount && b[requested.From] < requested.AmountCents {
		decided.AmountCents, decided.DeclinedCents = 0, requested.AmountCents
	}
	return decided
}

func (b balances) applyDecision(decided decision) {
	b[decided.From] -= decided.AmountCents
	b[decided.To] += decided.AmountCents
}

// ledger is the state of a log up to position. Only records that were read from the log change it.
type ledger struct {
	fairlog        *client.Client
	tenant         string
	position       client.Position
	balances       balances
	isDeclinedByID map[string]bool
}

// decideTransfers returns once the log has a decision for each of transfers, whose IDs must differ.
func (l *ledger) decideTransfers(ctx context.Context, transfers []transfer) error {
	for undecided := slices.Clone(transfers); ; {
		if err := l.readToEnd(ctx); err != nil {
			return err
		}
		if undecided = slices.DeleteFunc(undecided, l.isDecided); len(undecided) == 0 {
			return nil
		}
		if err := l.appendDecisions(ctx, undecided); err != nil && !isSettledByReading(err) {
			return err
		}
	}
}

func (l *ledger) isDecided(requested transfer) bool {
	_, found := l.isDeclinedByID[requested.ID]
	return found
}

// isSettledByReading reports whether another instance was faster, or the outcome is unknown. The latter needs no
// ResolveKey: a delayed attempt can be stored only at its ExpectedOffset, where its decision is right.
func isSettledByReading(err error) bool {
	_, isMismatch := errors.AsType[*client.OffsetMismatchError](err)
	return isMismatch || errors.Is(err, client.ErrKeyConflict) || errors.Is(err, client.ErrOutcomeUnknown)
}

func (l *ledger) appendDecisions(ctx context.Context, transfers []transfer) error {
	writer, assumed := l.fairlog.NewWriter(l.tenant, client.WriterOptions{}), maps.Clone(l.balances)
	for index, requested := range transfers {
		decided := assumed.decideTransfer(requested)
		assumed.applyDecision(decided)
		data, err := json.Marshal(decided)
		if err != nil {
			return errors.Join(err, writer.Close(ctx))
		}
		writer.AppendAsync(ctx, client.AppendRequest{
			Key: requested.ID, Records: [][]byte{data},
			TenantID: l.position.TenantID, LogEpoch: l.position.LogEpoch,
			ExpectedOffset: new(l.position.Offset + uint64(index)),
		}, nil)
	}
	return writer.Close(ctx)
}

func (l *ledger) readToEnd(ctx context.Context) error {
	for {
		page, err := l.fairlog.Read(ctx, client.ReadRequest{Tenant: l.tenant, Position: l.position})
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			var decided decision
			if err := json.Unmarshal(record.Data, &decided); err != nil {
				return fmt.Errorf("decode offset %d: %w", record.Offset, err)
			}
			l.balances.applyDecision(decided)
			l.isDeclinedByID[strings.Clone(record.Key)] = decided.DeclinedCents > 0
		}
		if l.position = page.NextPosition; page.NextOffset >= page.EndOffset {
			return nil
		}
	}
}
