package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/client"
)

// externalAccount is the source of deposits, and the only account whose balance may be negative.
const externalAccount = "external"

type transfer struct {
	ID          string `json:"-"` // The idempotency key.
	From        string `json:"from"`
	To          string `json:"to"`
	AmountCents int64  `json:"amountCents"`
}

// entry is a record in the stream of an account. An accepted transfer has one for the payer and one for the payee.
// A declined one has only the payer's, with an AmountCents of 0, so that its repeat is declined whatever the balance is by then.
type entry struct {
	transfer
	DeclinedCents int64 `json:"declinedCents,omitempty"`
	BalanceCents  int64 `json:"balanceCents"` // Of the stream's account, after the transfer.
}

// account is the state of a stream.
type account struct {
	balanceCents int64
	version      uint64
	readAt       client.Position
}

// ledger has no state of its own, so any number of instances can share a tenant.
type ledger struct {
	fairlog *client.Client
	tenant  string
}

// readAccount reads only the newest record, whatever the sizes of the stream and the log.
func (l *ledger) readAccount(ctx context.Context, name string) (account, error) {
	page, err := l.fairlog.ReadStream(ctx, client.ReadStreamRequest{Tenant: l.tenant, Stream: name, Backward: true, MaxBytes: 1})
	var last entry
	switch {
	case err != nil || page.Version == 0:
	case len(page.Records) == 0:
		err = fmt.Errorf("the last entry of account %q is trimmed", name)
	default:
		err = json.Unmarshal(page.Records[0].Data, &last)
	}
	return account{last.BalanceCents, page.Version, page.EndPosition}, err
}

// decideTransfer returns the decision that the log has for requested, whose accounts must differ.
func (l *ledger) decideTransfer(ctx context.Context, requested transfer) (isDeclined bool, err error) {
	for {
		request, err := l.prepareAppend(ctx, requested)
		if err != nil {
			return false, err
		}
		result, err := l.fairlog.Append(ctx, request)
		if conflict, isDecided := errors.AsType[*client.KeyConflictError](err); isDecided { // Earlier, with other balances.
			return conflict.RecordCount == 1, nil
		}
		// An unknown outcome needs no ResolveKey: a delayed attempt can be stored only at the versions for which it is right.
		if _, isStale := errors.AsType[*client.VersionMismatchError](err); !isStale && !errors.Is(err, client.ErrOutcomeUnknown) {
			return result.RecordCount == 1, err
		}
	}
}

// prepareAppend decides requested against the current balances, and makes the append depend on their versions.
func (l *ledger) prepareAppend(ctx context.Context, requested transfer) (client.AppendRequest, error) {
	payer, payerErr := l.readAccount(ctx, requested.From)
	payee, payeeErr := l.readAccount(ctx, requested.To)
	err := errors.Join(payerErr, payeeErr)
	if err == nil && payer.readAt.LogEpoch != payee.readAt.LogEpoch {
		return l.prepareAppend(ctx, requested)
	}
	request := client.AppendRequest{
		Tenant: l.tenant, Key: requested.ID, Streams: []string{requested.From, requested.To},
		ExpectedVersions: map[string]uint64{requested.From: payer.version, requested.To: payee.version},
		After:            payee.readAt, // After a recovery that has lost records, equal versions can have other balances.
	}
	entries := []entry{
		{transfer: requested, BalanceCents: payer.balanceCents - requested.AmountCents},
		{transfer: requested, BalanceCents: payee.balanceCents + requested.AmountCents},
	}
	if requested.From != externalAccount && payer.balanceCents < requested.AmountCents {
		declined := entry{transfer: requested, DeclinedCents: requested.AmountCents, BalanceCents: payer.balanceCents}
		declined.AmountCents = 0
		entries, request.Streams = []entry{declined}, request.Streams[:1]
	}
	for _, added := range entries {
		data, encodingErr := json.Marshal(added)
		request.Records, err = append(request.Records, data), errors.Join(err, encodingErr)
	}
	return request, err
}
