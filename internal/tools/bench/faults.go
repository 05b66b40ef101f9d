package bench

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// faultSampleTimeout bounds how long a node that does not answer delays a fault.
const faultSampleTimeout = 100 * time.Millisecond

// faultState is the combined effect of the faults that are active on one node.
type faultState struct {
	isDown, isPaused bool
	request          *fairlogv1.SetFaultsRequest
}

// combineFaults adds the delays of overlapping faults, and takes the lowest bandwidth.
func combineFaults(active []*workload.Fault) faultState {
	state := faultState{request: new(fairlogv1.SetFaultsRequest)}
	for _, fault := range active {
		switch request := state.request; fault.Kind {
		case workload.FaultKill, workload.FaultWipe:
			state.isDown = true
		case workload.FaultPause:
			state.isPaused = true
		case workload.FaultFsyncDelay:
			request.FsyncDelay = durationpb.New(request.GetFsyncDelay().AsDuration() + fault.Delay)
		case workload.FaultFsyncStall:
			request.FsyncStall = true
		case workload.FaultDiskStall:
			request.DiskStall = true
		case workload.FaultDiskBandwidth:
			request.DiskBandwidth = min(cmp.Or(request.DiskBandwidth, uint64(fault.Rate)), uint64(fault.Rate))
		case workload.FaultPartition:
			request.Partition = true
		}
	}
	return state
}

func describeFault(fault *workload.Fault) string {
	switch fault.Kind {
	case workload.FaultFsyncDelay:
		return fmt.Sprintf("%s %v on %v", fault.Kind, fault.Delay, fault.Target)
	case workload.FaultDiskBandwidth:
		return fmt.Sprintf("%s %s/s on %v", fault.Kind, humanize.Bytes(uint64(fault.Rate)), fault.Target)
	}
	return fmt.Sprintf("%s %v", fault.Kind, fault.Target)
}

// nodeInjector keeps one node in the state that its active faults describe.
type nodeInjector struct {
	run  *run
	node *node

	mutex             sync.Mutex
	active            []*workload.Fault
	applied           faultState
	externalBandwidth uint64 // The last argument of Options.DiskBandwidthCommand.
}

// setActive starts or ends a fault.
func (i *nodeInjector) setActive(ctx context.Context, fault *workload.Fault, isActive bool) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.active = slices.DeleteFunc(i.active, func(f *workload.Fault) bool { return f == fault }); isActive {
		i.active = append(i.active, fault)
	}
	expected, local := combineFaults(i.active), i.run.cluster.local
	if i.run.options.DiskBandwidthCommand != "" {
		if err := i.setExternalBandwidth(ctx, expected.request.DiskBandwidth); err != nil {
			return err
		}
		expected.request.DiskBandwidth = 0
	}
	if expected.isDown {
		if !i.applied.isDown && !i.applied.isPaused {
			i.run.monitor.sampleNode(ctx, i.node, faultSampleTimeout) // Its counters end with the process.
		}
		i.applied = faultState{isDown: true, request: new(fairlogv1.SetFaultsRequest)}
		if isActive && fault.Kind == workload.FaultWipe {
			return local.Wipe(i.node.id)
		}
		return local.Kill(i.node.id)
	}
	var err error
	if i.applied.isDown {
		err = local.Restart(i.node.id)
	}
	if expected.isPaused {
		err = cmp.Or(err, local.Pause(i.node.id))
	} else if i.applied.isPaused {
		err = cmp.Or(err, local.Resume(i.node.id))
	}
	i.applied.isDown, i.applied.isPaused = false, expected.isPaused
	// A paused node gets its disk and network faults when it resumes.
	if err != nil || expected.isPaused || proto.Equal(expected.request, i.applied.request) {
		return err
	}
	i.applied.request = expected.request
	return i.node.setFaults(ctx, expected.request)
}

// setExternalBandwidth ignores the end of ctx, as setFaults does.
func (i *nodeInjector) setExternalBandwidth(ctx context.Context, bandwidth uint64) error {
	if bandwidth == i.externalBandwidth {
		return nil
	}
	i.externalBandwidth = bandwidth
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	command := fmt.Sprintf("%s %d %d", i.run.options.DiskBandwidthCommand, i.node.id, bandwidth)
	if output, err := exec.CommandContext(ctx, "sh", "-c", command).CombinedOutput(); err != nil {
		return fmt.Errorf("run %q: %w: %s", command, err, output)
	}
	return nil
}

// setFaults ignores the end of ctx, so that an interrupted run still clears its faults.
func (n *node) setFaults(ctx context.Context, request *fairlogv1.SetFaultsRequest) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	_, err := n.service.SetFaults(ctx, request, grpc.WaitForReady(true))
	return err
}

// getFaults returns the faults that this generator injects.
func (r *run) getFaults() []*workload.Fault {
	if r.options.ExternalFaults || r.options.ShardIndex != 0 {
		return nil
	}
	return r.workload.Faults
}

// checkFaultTargets fails before the load if a fault has no target, or its target refuses fault commands.
func (r *run) checkFaultTargets(ctx context.Context) error {
	for index, fault := range r.getFaults() {
		nodes, err := r.resolveTarget(ctx, fault.Target)
		for _, n := range nodes {
			err = cmp.Or(err, n.setFaults(ctx, new(fairlogv1.SetFaultsRequest)))
		}
		if err != nil {
			return fmt.Errorf("fault %d (%s): %w", index+1, describeFault(fault), err)
		}
	}
	return nil
}

func (r *run) resolveTarget(ctx context.Context, target workload.Target) ([]*node, error) {
	if target.Kind == workload.TargetLeaderOf {
		var leader *node
		if err := waitUntil(ctx, requestTimeout, func() (err error) {
			leader, err = r.findLeader(ctx, target.ID)
			return err
		}); err != nil {
			return nil, err
		}
		return []*node{leader}, nil
	}
	var nodes []*node
	for _, n := range r.cluster.nodes {
		if target.Kind == workload.TargetAll || target.Kind == workload.TargetNode && n.id == target.ID || target.Kind == workload.TargetZone && n.zone == target.Zone {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no node that is up matches %v", target)
	}
	return nodes, nil
}

// findLeader asks every node, because GetStatus would wait for one that is paused.
func (r *run) findLeader(ctx context.Context, groupID uint32) (*node, error) {
	var leader *node
	var leaderTerm uint64
	for index, nodeReport := range r.monitor.sampleNodes(ctx, faultSampleTimeout) {
		for _, replica := range nodeReport.GetReplicas() {
			if replica.GetGroupId() == groupID && replica.GetRole() == "leader" && replica.GetTerm() >= leaderTerm {
				leader, leaderTerm = r.cluster.nodes[index], replica.GetTerm()
			}
		}
	}
	if leader == nil {
		return nil, fmt.Errorf("no node leads group %d", groupID)
	}
	return leader, nil
}

// injectFaults runs the fault schedule, and returns when every fault has ended.
func (r *run) injectFaults(ctx context.Context) {
	injectors := map[*node]*nodeInjector{}
	for _, n := range r.cluster.nodes {
		injectors[n] = &nodeInjector{run: r, node: n, applied: combineFaults(nil)}
	}
	r.measurement.Faults = make([]report.Fault, len(r.getFaults()))
	var faults sync.WaitGroup
	for index, fault := range r.getFaults() {
		faults.Go(func() { r.measurement.Faults[index] = r.injectFault(ctx, fault, injectors) })
	}
	faults.Wait()
}

func (r *run) injectFault(ctx context.Context, fault *workload.Fault, injectors map[*node]*nodeInjector) report.Fault {
	result := report.Fault{Description: describeFault(fault)}
	if !r.clock.sleepUntil(ctx, fault.At) {
		return result
	}
	nodes, err := r.resolveTarget(ctx, fault.Target)
	if err != nil {
		r.failures.addf("fault %q at %v was not injected: %v", result.Description, fault.At, err)
		return result
	}
	for _, n := range nodes {
		result.NodeIDs = append(result.NodeIDs, n.id)
	}
	setActive := func(isActive bool, verb string) float64 {
		seconds := r.clock.getElapsed().Seconds()
		r.printf("%5.1fs  fault %s: %s, nodes %v", seconds, verb, result.Description, result.NodeIDs)
		var changes sync.WaitGroup
		for _, n := range nodes {
			changes.Go(func() {
				if err := injectors[n].setActive(ctx, fault, isActive); err != nil {
					r.failures.addf("fault %q at %v failed on node %d: %v", result.Description, fault.At, n.id, err)
				}
			})
		}
		changes.Wait()
		return seconds
	}
	result.FromSeconds = setActive(true, "starts")
	r.clock.sleepUntil(ctx, fault.At+fault.Duration)
	result.ToSeconds = setActive(false, "ends")
	if fault.IsRestart() && fault.At+fault.Duration < r.workload.Duration {
		result.Refill = r.measureRefill(ctx, nodes)
	}
	return result
}

// measureRefill returns the time until the nodes, which have just been started, vote in all their groups. It is
// infinite if the load ends first.
func (r *run) measureRefill(ctx context.Context, nodes []*node) report.Milliseconds {
	ctx, cancel := r.clock.withDeadline(ctx, r.workload.Duration)
	defer cancel()
	restartTime := r.clock.getElapsed()
	for _, n := range nodes {
		for !r.monitor.sampleNode(ctx, n, sampleTimeout).GetReady() {
			if !r.clock.sleepUntil(ctx, r.clock.getElapsed()+pollInterval) {
				return report.InfiniteMilliseconds
			}
		}
	}
	return report.ToMilliseconds(r.clock.getElapsed() - restartTime)
}
