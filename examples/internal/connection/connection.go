// Package connection creates the client of the Go examples.
package connection

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/hollowmere/fairlog/client"
)

// NewClient connects to FAIRLOG_ENDPOINTS (HOST:PORT,...) with FAIRLOG_TOKEN, without TLS.
func NewClient(ctx context.Context) (*client.Client, error) {
	endpoints, token := os.Getenv("FAIRLOG_ENDPOINTS"), os.Getenv("FAIRLOG_TOKEN")
	if endpoints == "" || token == "" {
		return nil, errors.New("FAIRLOG_ENDPOINTS and FAIRLOG_TOKEN must be set")
	}
	return client.New(ctx, client.Config{Endpoints: strings.Split(endpoints, ","), Token: token})
}
