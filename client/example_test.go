package client_test

import (
	"context"
	"errors"
	"log"

	"github.com/hollowmere/fairlog/client"
)

func ExampleClient_Append() {
	ctx := context.Background()
	c, err := client.New(ctx, client.Config{Endpoints: []string{"127.0.0.1:7400"}, Token: "TOKEN"})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = c.Close() }()

	request := client.AppendRequest{Tenant: "acme", Key: "payment-1042", Records: [][]byte{[]byte("debit")}}
	switch result, err := c.Append(ctx, request); {
	case err == nil:
		log.Printf("stored at offset %d", result.FirstOffset)
	case errors.Is(err, client.ErrOutcomeUnknown):
		log.Printf("repeat the append with key %q, or call ResolveKey: %v", result.Key, err)
	default:
		log.Printf("not stored: %v", err)
	}
}
