package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// fault injects one fault. injector.healNodes undoes it after a while.
type fault struct {
	name string
	// needsHealth is set for a fault that destroys a replica or takes several steps. It starts on a
	// healthy cluster, so that no group loses the data of two replicas.
	needsHealth bool
	inject      func(*injector, context.Context) error
}

var faults = []fault{
	{"kill", false, (*injector).killNode},
	{"kill-zone", false, (*injector).killZone},
	{"kill-all", false, (*injector).killAllNodes},
	{"stall-and-kill-all", false, (*injector).killAllWithUnwrittenData},
	{"isolate-before-commit", false, (*injector).isolateBeforeCommit},
	{"pause", false, (*injector).pauseNode},
	{"read-at-replaced-leader", false, (*injector).readAtReplacedLeader},
	{"isolate", false, (*injector).isolateNode},
	{"cut-link", false, (*injector).cutLink},
	{"fsync-delay", false, (*injector).delayFsync},
	{"fsync-stall", false, (*injector).stallFsync},
	{"fsync-error", false, (*injector).failFsync},
	{"disk-full", false, (*injector).fillDisks},
	{"clock-skew", false, (*injector).skewOneClock},
	{"clock-skew-all", false, (*injector).skewAllClocks},
	{"archive-outage", false, (*injector).stopBucket},
	{"archive-errors", false, (*injector).degradeBucket},
	{"wipe", true, makeDiskFault((*injector).wipeDisk)},
	{"restore", true, makeDiskFault((*injector).restoreOldCopy)},
	{"rollback", true, (*injector).rollBackDisk},
	{"reboot", true, (*injector).rebootNode},
	{"reboot-all", true, (*injector).rebootAllNodes},
	{"flip-bits", true, makeDiskFault((*injector).flipBits)},
	{"truncate-file", true, makeDiskFault((*injector).truncateFile)},
	{"delete-file", true, makeDiskFault((*injector).deleteFile)},
	{earlierClusterFault, true, (*injector).startEarlierDirectory},
	{"init-again", true, makeDiskFault((*injector).initializeAgain)},
	{"second-process", true, (*injector).startSecondProcess},
	{"lose-quorum", true, (*injector).loseQuorum},
	{"drain-node", true, (*injector).replaceDrainedNode},
	{"drain-on-slow-disks", true, (*injector).drainOnSlowDisks},
	{"remove-node", true, (*injector).replaceDeadNode},
	{"rolling-restart", true, (*injector).runRollingRestart},
	{"rotate-key", true, (*injector).rotateKey},
}

// The faults that run concurrently with all others.
const (
	moveTenantFault     = "move-tenant"
	transferLeaderFault = "transfer-leader"
	recreateTenantFault = "recreate-tenant"
)

// ListFaults returns the names of all faults.
func ListFaults() []string {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	return append(names, moveTenantFault, transferLeaderFault, recreateTenantFault)
}

// injector applies faults to a local cluster. One goroutine uses it, except for mayExit.
type injector struct {
	*session
	cluster *localcluster.Cluster
	random  *rand.Rand
	mayExit sync.Map // IDs of the nodes whose fsync fails.

	memberIDs []uint32
	// impairedIDs are the nodes that the current faults have chosen.
	impairedIDs []uint32
	// damagedID is a node that may have undetected damage, or 0. It is the only one whose data may be destroyed.
	damagedID uint32
	// drainingID is a node to remove once it is drained, or 0.
	drainingID uint32
	// awaitsRefill is set from a loss of the quorum until the cluster is next found healthy.
	awaitsRefill bool
}

func startInjector(ctx context.Context, s *session) (*injector, error) {
	i := &injector{session: s, random: s.newRandom(1)}
	options := s.options.Local
	options.Temporary, options.EnableFaultInjection = true, true
	if options.ArchiveURL != "" {
		options.ExtraArguments = slices.Concat(archiveArguments, options.ExtraArguments)
	}
	options.OnExit = func(exit localcluster.Exit) {
		if _, mayExit := i.mayExit.LoadAndDelete(exit.NodeID); !mayExit {
			s.addEvent(history.Error, "%v", exit)
		}
	}
	var err error
	if i.cluster, err = localcluster.Start(ctx, options); err != nil {
		return nil, fmt.Errorf("start the cluster: %w", err)
	}
	for _, node := range i.cluster.GetDescription().Nodes {
		i.memberIDs = append(i.memberIDs, node.ID)
	}
	if slices.Contains(s.options.Faults, earlierClusterFault) {
		if err := i.recreateCluster(ctx); err != nil {
			return nil, errors.Join(err, i.cluster.Stop())
		}
	}
	return i, nil
}

// injectFaults runs the selected faults in shuffled rounds until the duration has passed, and leaves none active.
func (i *injector) injectFaults(ctx context.Context) error {
	timeLimit, cancel := context.WithTimeout(ctx, i.options.Duration)
	var administration sync.WaitGroup
	defer administration.Wait()
	defer cancel()
	administration.Go(func() { i.moveTenantsAndLeaders(timeLimit, i.newRandom(2)) })
	if slices.Contains(i.options.Faults, recreateTenantFault) {
		administration.Go(func() { i.recreateTenant(timeLimit) })
	}

	selected := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(i.options.Faults, f.name) })
	for index := 0; sleepFor(timeLimit, drawDuration(i.random, 200*time.Millisecond, 1500*time.Millisecond)); index++ {
		if len(selected) == 0 {
			continue
		}
		if index%len(selected) == 0 {
			i.random.Shuffle(len(selected), func(a, b int) { selected[a], selected[b] = selected[b], selected[a] })
		}
		episode := []fault{selected[index%len(selected)]}
		if second := drawElement(i.random, selected); !second.needsHealth && i.random.IntN(2) == 0 {
			episode = append(episode, second)
		}
		if err := i.runEpisode(ctx, episode); err != nil {
			return err
		}
	}
	return errors.Join(ctx.Err(), i.removeDrainedNode(ctx))
}

// runEpisode injects overlapping faults and then undoes them.
func (i *injector) runEpisode(ctx context.Context, episode []fault) error {
	for _, f := range episode {
		if f.needsHealth {
			if err := i.removeDrainedNode(ctx); err != nil {
				return err
			}
			if _, err := i.waitUntilHealthy(ctx); err != nil {
				return err
			}
			if i.awaitsRefill {
				i.awaitsRefill = false
				i.logFault(history.RefillMessage)
			}
		}
		if len(i.impairedIDs) == len(i.memberIDs) {
			break
		}
		if err := f.inject(i, ctx); err != nil {
			return fmt.Errorf("fault %s: %w", f.name, err)
		}
		i.holdFault(ctx)
	}
	return i.healNodes(ctx)
}

func (i *injector) holdFault(ctx context.Context) {
	sleepFor(ctx, drawDuration(i.random, 50*time.Millisecond, 1800*time.Millisecond))
}

func (s *session) logFault(format string, arguments ...any) {
	s.addEvent(history.Fault, format, arguments...)
}

// drawNode returns a member that no current fault has chosen.
func (i *injector) drawNode() uint32 {
	nodeID := drawElement(i.random, i.listUnimpairedNodes())
	i.impairedIDs = append(i.impairedIDs, nodeID)
	return nodeID
}

func (i *injector) listUnimpairedNodes() []uint32 {
	return slices.DeleteFunc(slices.Clone(i.memberIDs), func(nodeID uint32) bool { return slices.Contains(i.impairedIDs, nodeID) })
}

func (i *injector) describeNode(nodeID uint32) localcluster.NodeDescription {
	nodes := i.cluster.GetDescription().Nodes
	return nodes[slices.IndexFunc(nodes, func(node localcluster.NodeDescription) bool { return node.ID == nodeID })]
}

// setFaults replaces a node's injected faults. It first restarts or resumes the node if necessary.
func (i *injector) setFaults(ctx context.Context, nodeID uint32, request *fairlogv1.SetFaultsRequest) error {
	return i.waitUntil(ctx, "the node accepts SetFaults", func(ctx context.Context) error {
		if err := i.ensureRunning(nodeID); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return i.cluster.SetFaults(ctx, nodeID, request)
	})
}

func (i *injector) ensureRunning(nodeID uint32) error {
	if i.describeNode(nodeID).PID == 0 {
		return i.cluster.Restart(nodeID)
	}
	return i.cluster.Resume(nodeID)
}

// healNodes undoes every fault. It does not wait for the recovery, so the next fault may interrupt that.
func (i *injector) healNodes(ctx context.Context) error {
	i.logFault("heal")
	i.impairedIDs = nil
	for _, nodeID := range i.memberIDs {
		_ = i.ensureRunning(nodeID) // Starts all nodes at once. setFaults repeats it and reports its error.
	}
	for _, nodeID := range i.memberIDs {
		if err := i.setFaults(ctx, nodeID, nil); err != nil {
			return err
		}
	}
	return nil
}
