// Package checker records a history of concurrent clients on a real cluster, for package history to check.
//
// It uses only the public SDK, gRPC and HTTP APIs. On a cluster that it starts itself, it injects
// faults drawn from a seed. A run has three phases: load, recovery, and a comparison of all replicas.
package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// The first maxSharingClientCount clients share sharedSDKCount SDK clients, each with its own routes and connections.
// Each further one has its own, up to maxOwnSDKCount. The SDK polls the streams of a process only if it has many.
const (
	sharedSDKCount        = 3
	maxSharingClientCount = 32
	maxOwnSDKCount        = 128
)

// Options configures RecordHistory.
type Options struct {
	// External names a running cluster, with an admin token. If it is nil, Local is started.
	External *client.Config
	Local    localcluster.Options
	// Faults are the names of the faults to inject into a local cluster.
	Faults []string
	// ClientCommand, if set, is the argument list of a driver, through which the load calls an SDK of another language.
	ClientCommand []string

	// Seed determines the faults and each client's choices, but not their interleaving.
	Seed        uint64
	Duration    time.Duration
	ClientCount int
	TenantCount int
	// ThinkTime is a client's mean pause between scenarios.
	ThinkTime time.Duration
	// RecoveryTimeout limits each wait for the cluster once no fault is active.
	RecoveryTimeout time.Duration
	Progress        io.Writer
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	switch {
	case o.Duration <= 0 || o.RecoveryTimeout <= 0 || o.ThinkTime < 0:
		return fmt.Errorf("duration, recovery timeout and think time are %v, %v and %v, expected positive values", o.Duration, o.RecoveryTimeout, o.ThinkTime)
	case o.ClientCount < 1 || o.ClientCount > 10000:
		return fmt.Errorf("client count is %d, expected 1 to 10000", o.ClientCount)
	case o.TenantCount < 2 || o.TenantCount > 1000:
		return fmt.Errorf("tenant count is %d, expected 2 to 1000", o.TenantCount)
	case len(o.ClientCommand) > 0 && (o.External != nil || o.Local.TLS):
		return errors.New("a client command needs a local cluster without TLS")
	case o.External == nil && (o.Local.NodeCount < 3 || o.Local.GroupCount < 1):
		return fmt.Errorf("node and group counts are %d and %d, expected at least 3 and 1", o.Local.NodeCount, o.Local.GroupCount)
	}
	for _, name := range o.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("fault is %q, expected one of %v", name, ListFaults())
		}
		if IsArchiveFault(name) && o.Local.ArchiveURL == "" {
			return fmt.Errorf("fault %q needs an archive URL", name)
		}
	}
	return nil
}

// session is the state of one run.
type session struct {
	// descriptionPath is the cluster.json of a local cluster, whose admin token changes with the cluster key.
	descriptionPath string

	recorder
	options    Options
	config     client.Config
	admin      *client.Client
	httpClient *http.Client
	tenants    []*tenant
	hasStreams bool                                    // And consumers, unless the cluster's format version lacks them.
	driver     *driver                                 // Nil without a ClientCommand.
	nodes      atomic.Pointer[[]*fairlogv1.NodeStatus] // From the latest status.
}

// RecordHistory runs the load and returns the history. An error means that the run could not start;
// a crash or a failed recovery is part of the history.
func RecordHistory(ctx context.Context, options Options) (operations []*history.Operation, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &session{options: options, recorder: recorder{startTime: time.Now(), progress: cmp.Or(options.Progress, io.Discard)}}
	var faults *injector
	if options.External != nil {
		s.config = *options.External
	} else {
		if faults, err = startInjector(ctx, s); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, faults.cluster.Stop()) }()
		s.descriptionPath = faults.cluster.GetDescriptionPath()
		s.config = client.Config{Endpoints: faults.cluster.GetEndpoints(), GetToken: faults.cluster.GetAdminToken, TLS: faults.cluster.GetClientTLS()}
	}
	sdks := make([]*client.Client, 1+sharedSDKCount+min(max(options.ClientCount-maxSharingClientCount, 0), maxOwnSDKCount))
	for index := range sdks {
		if sdks[index], err = client.New(ctx, s.config); err != nil {
			return nil, err
		}
		defer func() { _ = sdks[index].Close() }()
	}
	s.admin = sdks[0]
	s.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: s.config.TLS, MaxIdleConnsPerHost: options.ClientCount}}
	defer s.httpClient.CloseIdleConnections()
	status, err := s.getStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	s.hasStreams = metadata.CheckStreamFormat(status.FormatVersion) == nil
	if err := s.createTenants(ctx); err != nil {
		return nil, err
	}
	if err := s.runPhases(ctx, sdks[1:], faults); err != nil {
		s.addEvent(history.Error, "%v", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.operations, nil
}

func (s *session) runPhases(ctx context.Context, sdks []*client.Client, faults *injector) (err error) {
	if len(s.options.ClientCommand) > 0 {
		if s.driver, err = s.startDriver(ctx); err != nil {
			return err
		}
		defer s.driver.stopProcess()
	}
	tailContext, stopTails := context.WithCancel(ctx)
	var tails sync.WaitGroup
	defer tails.Wait()
	defer stopTails()
	tails.Go(func() { s.followWithSDK(tailContext, s.chooseSDK(sdks[0])) })
	tails.Go(func() { s.followThroughNodes(tailContext, sdks[1], s.newRandom(0)) })
	if err := s.runLoad(ctx, sdks, faults); err != nil {
		return err
	}
	s.printProgress("waiting for recovery")
	if err := s.finalizeLogs(ctx); err != nil {
		return err
	}
	stopTails()
	tails.Wait()
	// A leader change would discard a leak, and so would a closed connection. Neither has happened yet.
	if err := s.recordRest(ctx); err != nil {
		return err
	}
	s.printProgress("comparing replicas")
	if err := s.compareReplicas(ctx); err != nil {
		return err
	}
	if s.options.Local.ArchiveURL != "" {
		if err := s.compareRestored(ctx); err != nil {
			return err
		}
	}
	if err := s.recordRest(ctx); err != nil || faults != nil {
		return err
	}
	s.deleteTenants(ctx)
	return nil
}

// runLoad returns when the faults have been undone and every request has ended.
func (s *session) runLoad(ctx context.Context, sdks []*client.Client, faults *injector) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopLoad()
	s.printProgress("running %d clients on %d tenants for %v with seed %d", s.options.ClientCount, len(s.tenants), s.options.Duration, s.options.Seed)
	for index := range s.options.ClientCount {
		sdk := sdks[index%sharedSDKCount]
		if ownIndex := index - maxSharingClientCount; ownIndex >= 0 && ownIndex < maxOwnSDKCount {
			sdk = sdks[sharedSDKCount+ownIndex]
		}
		w := &worker{session: s, sdk: sdk, tested: s.chooseSDK(sdk), random: s.newRandom(uint64(100 + index))}
		workers.Go(func() { w.runScenarios(ctx, loadContext) })
	}
	workers.Go(func() {
		for sleepFor(loadContext, time.Second) {
			_, _ = s.getStatus(loadContext) // Finds added nodes. It fails during an outage.
		}
	})
	if s.hasStreams {
		workers.Go(func() { s.consumeWithRivals(loadContext, sdks[:2]) })
	}
	if faults != nil {
		return faults.injectFaults(ctx)
	}
	sleepFor(ctx, s.options.Duration)
	return ctx.Err()
}

// chooseSDK returns the driver if there is one, and otherwise sdk.
func (s *session) chooseSDK(sdk *client.Client) testedSDK {
	if s.driver != nil {
		return s.driver
	}
	return goSDK{sdk}
}

func (s *session) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(s.options.Seed, stream))
}

func (s *session) newHTTPRoute(node *fairlogv1.NodeStatus) route {
	scheme := "http://"
	if s.config.TLS != nil {
		scheme = "https://"
	}
	return route{name: "http", nodeID: node.Id, mayRetry: true, service: httpService{s.httpClient, scheme + node.HttpAddress, s.getToken}}
}

func (s *session) getToken() string {
	if s.config.GetToken != nil {
		return s.config.GetToken()
	}
	return s.config.Token
}
