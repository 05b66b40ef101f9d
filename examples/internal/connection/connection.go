// Package connection creates the client of the Go examples.
package connection

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/hollowmere/fairlog/client"
)

// NewClient connects to FAIRLOG_ENDPOINTS (HOST:PORT,...) with FAIRLOG_TOKEN, and with TLS if FAIRLOG_CA_FILE is set.
func NewClient(ctx context.Context) (*client.Client, error) {
	endpoints, token := os.Getenv("FAIRLOG_ENDPOINTS"), os.Getenv("FAIRLOG_TOKEN")
	if endpoints == "" || token == "" {
		return nil, errors.New("FAIRLOG_ENDPOINTS and FAIRLOG_TOKEN must be set")
	}
	config := client.Config{Endpoints: strings.Split(endpoints, ","), Token: token}
	if caFile := os.Getenv("FAIRLOG_CA_FILE"); caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("FAIRLOG_CA_FILE %q has no PEM certificate", caFile)
		}
	}
	return client.New(ctx, config)
}
