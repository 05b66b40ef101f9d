package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/platform/dialer"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/certs"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// connectTimeout limits the first request, so that a wrong address is reported promptly.
const connectTimeout = 5 * time.Second

// loadClientConfig takes each setting from its flag, or else from its environment variable.
// Without endpoints it uses a local cluster's cluster.json, whose token goes to no other address.
func loadClientConfig() (client.Config, error) {
	if globalFlags.timeout < 0 {
		return client.Config{}, newUsageError("--timeout is %s, expected a positive duration", globalFlags.timeout)
	}
	config := client.Config{
		Endpoints: globalFlags.endpoints,
		Token:     strings.TrimSpace(cmp.Or(globalFlags.token, os.Getenv("FAIRLOG_TOKEN"))),
		Retry:     client.RetryPolicy{TotalTimeout: globalFlags.timeout},
	}
	// An empty --token, as from an unset shell variable, must not select the admin token.
	if globalFlags.token == "" && rootCommand.PersistentFlags().Changed("token") {
		return config, newUsageError("--token is empty")
	}
	if variable := os.Getenv("FAIRLOG_ENDPOINTS"); len(config.Endpoints) == 0 && globalFlags.clusterFile == "" && variable != "" {
		var err error
		if config.Endpoints, err = splitList(variable); err != nil {
			return config, newUsageError("FAIRLOG_ENDPOINTS is %q, %w", variable, err)
		}
	}
	caFile := cmp.Or(globalFlags.caFile, os.Getenv("FAIRLOG_CA_FILE"))
	if len(config.Endpoints) == 0 {
		description, err := loadLocalCluster()
		if err != nil {
			return config, err
		}
		config.Endpoints, config.Token = description.GetEndpoints(), cmp.Or(config.Token, description.AdminToken)
		if caFile == "" && description.TLSDirectory != "" {
			caFile = filepath.Join(description.TLSDirectory, certs.CAFileName)
		}
	}
	for _, endpoint := range config.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" || strings.Contains(endpoint, "/") {
			return config, newUsageError("endpoint is %q, expected a gRPC address as HOST:PORT", endpoint)
		}
	}
	if config.Token == "" {
		return config, newUsageError("no token: set FAIRLOG_TOKEN or pass --token")
	}
	if caFile != "" {
		authorities, err := certs.LoadAuthorities(caFile)
		if err != nil {
			return config, err
		}
		config.TLS = &tls.Config{RootCAs: authorities}
	}
	return config, nil
}

func loadLocalCluster() (*localcluster.Description, error) {
	if path := cmp.Or(globalFlags.clusterFile, os.Getenv("FAIRLOG_CLUSTER_FILE")); path != "" {
		return localcluster.LoadDescription(path)
	}
	description, err := localcluster.FindDescription()
	if errors.Is(err, localcluster.ErrNoCluster) {
		return nil, fmt.Errorf("%w, or pass --endpoints", err)
	}
	return description, err
}

// runWithClient returns a RunE function that connects to the cluster and calls run.
func runWithClient(run func(connection *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		config, err := loadClientConfig()
		if err != nil {
			return err
		}
		connection, err := client.New(command.Context(), config)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close() }()

		if globalFlags.timeout == 0 {
			awaitFirstLookup(command.Context(), config.Endpoints)
		}
		ctx, cancel := context.WithTimeout(command.Context(), cmp.Or(globalFlags.timeout, connectTimeout))
		defer cancel()
		if _, err := connection.Cluster().GetRoutes(ctx, &fairlogv1.GetRoutesRequest{}); err != nil {
			failure := client.GetFailure(err)
			message := failure.Message
			if config.TLS == nil && failure.Reason == fairlogv1.Reason_UNAVAILABLE {
				message += "; if the cluster uses TLS, set FAIRLOG_CA_FILE or pass --ca-file"
			}
			return fmt.Errorf("connect to %s: %s: %s", strings.Join(config.Endpoints, ","), failure.Reason, message)
		}

		err = run(connection, arguments)
		var coded *exitError
		if sdk.MayHaveEffect(err) && !errors.As(err, &coded) && command.Context().Err() == nil {
			return &exitError{code: exitOutcomeUnknown, cause: err}
		}
		return err
	}
}

// awaitFirstLookup keeps a slow resolver out of connectTimeout. It returns once the name of one endpoint is
// resolved, or every lookup has failed. The client then reports the failure.
func awaitFirstLookup(ctx context.Context, endpoints []string) {
	results := make(chan error, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			host, _, _ := net.SplitHostPort(endpoint)
			_, err := dialer.Default.ResolveHost(ctx, host)
			results <- err
		}()
	}
	for range endpoints {
		if <-results == nil {
			return
		}
	}
}

// isTransientError reports whether a read-only call that failed with err can succeed later.
func isTransientError(err error) bool {
	reason := client.GetFailure(err).GetReason()
	return errors.Is(err, client.ErrOutcomeUnknown) || reason == fairlogv1.Reason_UNAVAILABLE || reason == fairlogv1.Reason_TIMEOUT ||
		reason == fairlogv1.Reason_CONNECTION_LOST
}
