// Package bench runs a workload against a cluster through the public SDK: it offers the load, injects
// the faults, samples the nodes, and verifies every answer. Package report scores the result.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// DefaultSendInterval is the usual Options.SendInterval.
const DefaultSendInterval = 100 * time.Microsecond

// Options configures Run.
type Options struct {
	// Local configures the cluster that Run starts. The workload sets its layout and models.
	Local localcluster.Options
	// External, if set, connects to a running cluster instead.
	External *client.Config
	// ExternalFaults ignores the workload's faults and permits nodes to restart.
	ExternalFaults bool
	// DiskBandwidthCommand, if set, is a shell command that controls an external throttle, which replaces the disk
	// model. A disk_bandwidth fault runs it with a node's ID and the bytes per second, or 0 at the fault's end.
	DiskBandwidthCommand string
	// KeepTenants leaves the tenants in an external cluster.
	KeepTenants bool
	// The generator offers the load of shard ShardIndex, from 0, of ShardCount. Shard 0 also injects
	// the faults and samples the nodes.
	ShardIndex, ShardCount int
	// PinGroups creates the shard's tenants in every ShardCount-th group only, so that a generator writes
	// to few nodes. It is off because applications rarely have that locality; turn it on to tell the
	// nodes' limit from the network's packet rate. See journal/scale.md.
	PinGroups bool
	// StartTime is when the load starts. The zero value is as soon as the cluster is ready.
	StartTime time.Time
	// AwaitStartTime, if set, is called once the generator is ready, and replaces StartTime.
	AwaitStartTime func() (time.Time, error)
	// SendInterval is the minimum time between an open-loop sender's wake-ups. It adds to every
	// latency, half of it on average; a shorter one costs more CPU.
	SendInterval time.Duration
	// ProfileDirectory, if set, receives CPU profiles of the scored window.
	ProfileDirectory string
	// Traces, if set, receives a CSV row for each traced append and each failed operation of the in-share populations.
	Traces io.Writer
	// Progress receives a line for each second and each step.
	Progress io.Writer
}

// Validate returns an error if the options contradict each other or w.
func (o *Options) Validate(w *workload.Workload) error {
	switch {
	case o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount:
		return fmt.Errorf("shard index is %d and shard count is %d, expected 0 <= index < count", o.ShardIndex, o.ShardCount)
	case o.ShardCount > 1 && (o.External == nil || o.StartTime.IsZero() && o.AwaitStartTime == nil):
		return errors.New("several shards need --endpoints and a common --start-at")
	case o.SendInterval < 0 || o.SendInterval > time.Second:
		return fmt.Errorf("send interval is %v, expected 0 to 1s", o.SendInterval)
	}
	for _, p := range w.Populations {
		if count := o.countShards(w); count > 1 && len(p.Shards) > 0 && slices.Max(p.Shards) >= count {
			return fmt.Errorf("population %q has shards %v, expected indexes below the shard count %d", p.Name, p.Shards, count)
		}
	}
	for index, fault := range w.Faults {
		if o.External != nil && !o.ExternalFaults && fault.NeedsProcessControl() {
			return fmt.Errorf("fault %d is %s, which needs a cluster that the bench starts: inject it yourself and pass --external-faults",
				index+1, fault.Kind)
		}
	}
	return nil
}

func (o *Options) countShards(w *workload.Workload) int {
	if o.External == nil {
		return w.Generators
	}
	return o.ShardCount
}

// run is the state of one call of Run.
type run struct {
	*generator
	options  Options
	cluster  *cluster
	monitor  *monitor
	children []*child

	progressMutex sync.Mutex
}

// Run runs w. An error means that there is no result; a run that fails has a report that says so.
func Run(ctx context.Context, w *workload.Workload, options Options) (result *report.Report, err error) {
	if err := options.Validate(w); err != nil {
		return nil, err
	}
	options.ShardCount = options.countShards(w)
	r := &run{options: options}
	if options.External == nil {
		r.printf("starting %d nodes with %d groups", w.Cluster.Nodes, w.Cluster.Groups)
	}
	if r.cluster, err = openCluster(ctx, w, options); err != nil {
		return nil, err
	}
	defer func() {
		if closeErr := r.cluster.close(); closeErr != nil {
			r.printf("stop the cluster: %v", closeErr)
		}
	}()
	r.generator = newGenerator(w, options, r.cluster.tenantPrefix)
	defer r.closeClients()
	if options.External != nil && !options.KeepTenants {
		defer r.deleteTenants(ctx)
	}
	if options.External == nil && options.ShardCount > 1 {
		childContext, stopChildren := context.WithCancel(ctx)
		defer stopChildren()
		if err := r.startChildren(childContext); err != nil {
			return nil, err
		}
		r.options.AwaitStartTime = r.announceStartTime
	}
	if err := r.prepare(ctx); err != nil {
		return nil, errors.Join(append([]error{err}, r.cluster.getExits()...)...)
	}
	r.offerLoad(ctx)
	r.verifyCluster(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.finishMeasurement()
	if result = report.Build(w, r.measurement); len(r.children) > 0 {
		return r.mergeChildren(result)
	}
	return result, nil
}

func (r *run) printf(format string, arguments ...any) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	fmt.Fprintf(r.options.Progress, format+"\n", arguments...)
}

// prepare creates the tenants and clients, and starts the clock.
func (r *run) prepare(ctx context.Context) (err error) {
	r.measurement.Setup = r.cluster.setup
	r.monitor = newMonitor(r)
	if err := r.checkFaultTargets(ctx); err != nil {
		return err
	}
	r.printf("creating %d tenants", len(r.tenants))
	if err := r.createTenants(ctx); err != nil {
		return err
	}
	if err := r.cluster.waitUntilReady(ctx); err != nil {
		return err
	}
	if err := r.addSyntheticKeys(ctx); err != nil {
		return err
	}
	if err := r.createStreams(ctx); err != nil {
		return err
	}
	if err := r.connect(ctx, r.cluster.newWarmClient); err != nil {
		return err
	}
	r.monitor.sampleNodes(ctx, sampleTimeout)
	runtime.GC() // So that the garbage of the setup does not cause a collection under load.
	if r.options.AwaitStartTime != nil {
		if r.options.StartTime, err = r.options.AwaitStartTime(); err != nil {
			return err
		}
	}
	r.clock.start = time.Now()
	r.measurement.StartTime = r.clock.start
	if startTime := r.options.StartTime; !startTime.IsZero() {
		delay := startTime.Sub(r.clock.start)
		if delay < 0 {
			return fmt.Errorf("the start time %s passed %v before the generator was ready", startTime.Format(time.RFC3339), -delay.Round(time.Millisecond))
		}
		r.printf("starting in %v", delay.Round(time.Second))
		r.clock.start, r.measurement.StartTime = r.clock.start.Add(delay), startTime
	}
	return nil
}

// offerLoad returns when every operation has its outcome and every fault has ended.
func (r *run) offerLoad(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { r.generateLoad(ctx) })
	tasks.Go(func() { r.samplePayloads(ctx, r.cluster.client) })
	tasks.Go(func() { r.injectFaults(ctx) })
	tasks.Go(func() { r.monitor.run(ctx) })
	tasks.Go(func() { r.printProgress(ctx) })
	tasks.Go(func() { r.captureProfiles(ctx) })
	tasks.Wait()
}

func (r *run) verifyCluster(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	r.printf("verifying")
	startTime := time.Now()
	if err := errors.Join(r.verify(ctx, r.cluster.client), r.verifyStreams(ctx)); err != nil {
		r.failures.addf("the verification did not finish: %v", err)
	}
	if err := waitUntilGroupsIdle(ctx, r.cluster.getStatus, idleTimeout); err != nil {
		r.failures.addf("after the load ended: %v", err)
	}
	r.measurement.Verification.DurationSeconds = time.Since(startTime).Seconds()
	r.monitor.finish(ctx)
	for _, exit := range r.cluster.getExits() {
		r.failures.addf("%v", exit)
	}
}
