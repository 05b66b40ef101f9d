package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/storage"
)

// logTailBytes bounds the part of a node's log that an Exit carries.
const logTailBytes = 4096

// removalText is that of node.ErrRemoved. An import would make a cycle with the tests of the storage packages.
const removalText = "was removed from the cluster"

type node struct {
	isUnchanged bool            // The result of isUnchangedSinceExit before its first start.
	description NodeDescription // Immutable while the node runs; PID is 0.
	connection  *grpc.ClientConn
	process     *process // Protected by Cluster.mutex. nil while the node is down.
	logOffset   int64    // Protected by Cluster.mutex. The size of the log at the last Restart.
}

// process is one run of a node. It leads its own process group, which includes a wrapper's children.
type process struct {
	pid    int
	exited chan struct{}
	// Protected by Cluster.mutex.
	isStopping bool
	isPaused   bool
}

// Exit describes a node that exited without Kill or Stop.
type Exit struct {
	NodeID  uint32
	Status  string // For example "exit status 1" or "signal: killed".
	LogFile string
	LogTail string
}

// Error names the node and its status, and includes the end of its log.
func (e Exit) Error() string {
	return fmt.Sprintf("node %d exited by itself (%s); its log ends with:\n%s", e.NodeID, e.Status, e.LogTail)
}

// isRemoval reports whether the node ended because the cluster has removed it.
func (e Exit) isRemoval() bool {
	return strings.Contains(e.LogTail[strings.LastIndexByte(e.LogTail, '\n')+1:], removalText)
}

func (c *Cluster) registerNode(nodeSpec metadata.NodeSpec) (*node, error) {
	pinningCommand, err := makePinningCommand(int(nodeSpec.ID)-1, c.options.NodeCoreCount)
	if err != nil {
		return nil, err
	}
	isUnchanged := c.isUnchangedSinceExit(nodeSpec.ID)
	// The directories move only together, so confirmDisksBesideLostVoters must succeed on any machine.
	_ = os.Remove(filepath.Join(c.getDataDirectory(nodeSpec.ID), storage.MarkLocationFileName))
	connection, err := newConnection(nodeSpec.GRPCAddress, c.GetAdminToken, c.clientTLS)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n := &node{connection: connection, isUnchanged: isUnchanged, description: NodeDescription{
		ID:            nodeSpec.ID,
		Zone:          nodeSpec.Zone,
		GRPCAddress:   nodeSpec.GRPCAddress,
		HTTPAddress:   nodeSpec.HTTPAddress,
		PeerAddress:   nodeSpec.PeerAddress,
		DataDirectory: c.getDataDirectory(nodeSpec.ID),
		LogFile:       filepath.Join(c.options.LogDirectory, fmt.Sprintf("node-%d.log", nodeSpec.ID)),
		Command:       append(pinningCommand, c.makeCommandLocked(nodeSpec)...),
	}}
	n.description.RuntimeDirectory = c.getRuntimeDirectory(nodeSpec.ID)
	c.nodes = append(c.nodes, n)
	return n, nil
}

func (c *Cluster) makeCommandLocked(nodeSpec metadata.NodeSpec) []string {
	nodeID := strconv.Itoa(int(nodeSpec.ID))
	var command []string
	for _, argument := range c.wrapper {
		command = append(command, strings.ReplaceAll(argument, "{id}", nodeID))
	}
	command = append(command, c.options.Binary, "serve", "--node-id", nodeID,
		"--data-dir", c.getDataDirectory(nodeSpec.ID), "--cluster-key-file", c.getPath(keyFileName),
		"--grpc-address", nodeSpec.GRPCAddress, "--http-address", nodeSpec.HTTPAddress,
		"--peer-address", nodeSpec.PeerAddress, "--join", c.formatSeeds())
	addIf := func(condition bool, arguments ...string) {
		if condition {
			command = append(command, arguments...)
		}
	}
	model := c.options.Model
	addIf(c.clientTLS != nil, "--tls-dir", c.getPath(tlsDirectoryName))
	addIf(c.options.Admission != "", "--admission", c.options.Admission)
	addIf(len(c.spec.Nodes) == 1, "--assume-no-rollback") // No other node can clear its disk after Stop has deleted its mark.
	addIf(c.options.EnableFaultInjection, "--enable-fault-injection")
	addIf(model.FsyncLatency > 0, "--model-fsync-latency", model.FsyncLatency.String())
	addIf(model.BandwidthBytes > 0, "--model-disk-bandwidth", strconv.FormatUint(model.BandwidthBytes, 10))
	addIf(model.OperationsPerSecond > 0, "--model-disk-iops", fmt.Sprint(model.OperationsPerSecond))
	addIf(model.RefillInterval > 0, "--model-disk-refill-interval", model.RefillInterval.String())
	addIf(model.ZoneRoundTrip > 0, "--model-zone-rtt", model.ZoneRoundTrip.String())
	if c.options.ArchiveURL != "" {
		command = append(command, "--archive-url", c.options.ArchiveURL)
	}
	return append(command, c.options.ExtraArguments...)
}

// hostCoreCount is read before a load generator in this process lowers its own GOMAXPROCS.
var hostCoreCount = runtime.GOMAXPROCS(0)

// makeProcessorEnvironment returns the GOMAXPROCS and the shards of each of nodeCount nodes that share coreCount cores with a client.
// With every core for every node, idle Go schedulers spin and one node's garbage collector delays the others.
// With fewer than 8, a checkpoint's jobs and a collection together delay the event loop.
func makeProcessorEnvironment(coreCount, clientCoreCount, nodeCount int) []string {
	sharedCoreCount := max(coreCount-clientCoreCount, 0)
	processorCount := min(coreCount, max(8, (sharedCoreCount+nodeCount-1)/nodeCount))
	environment := []string{"GOMAXPROCS=" + strconv.Itoa(processorCount)}
	// The node would take processorCount for cores of its own.
	if ownCoreCount := sharedCoreCount / nodeCount; ownCoreCount+1 < processorCount && os.Getenv("FAIRLOG_SHARDS") == "" {
		environment = append(environment, "FAIRLOG_SHARDS="+strconv.Itoa(placement.ComputeShardCount(ownCoreCount, math.MaxUint64)))
	}
	return environment
}

// Restart starts a node that is down. It does not wait until the node is ready.
func (c *Cluster) Restart(nodeID uint32) error {
	n, err := c.getNode(nodeID)
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.description.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return errors.New("the cluster is stopped")
	}
	if n.process != nil {
		return fmt.Errorf("node %d is already running", nodeID)
	}
	if n.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	command := exec.Command(n.description.Command[0], n.description.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// No load balancer checks these nodes. Unlike a flag, the variable is ignored by releases without the setting.
	command.Env = append(os.Environ(), "FAIRLOG_SHUTDOWN_DELAY=0s")
	if os.Getenv("GOMAXPROCS") == "" && c.options.NodeCoreCount == 0 {
		command.Env = append(command.Env, makeProcessorEnvironment(hostCoreCount, c.options.ClientCoreCount, len(c.nodes))...)
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start node %d: %w", nodeID, err)
	}
	n.process = &process{pid: command.Process.Pid, exited: make(chan struct{})}
	c.updateWatchdogLocked()
	go c.waitForExit(n, n.process, command)
	if c.isDescribed {
		return writeDescription(c.directory, c.describeLocked())
	}
	return nil
}

// ReadProcessLog returns what the node has logged since its last Restart.
func (c *Cluster) ReadProcessLog(nodeID uint32) (string, error) {
	n, err := c.getNode(nodeID)
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(n.description.LogFile)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return string(content[min(n.logOffset, int64(len(content))):]), err
}

func (c *Cluster) waitForExit(n *node, p *process, command *exec.Cmd) {
	_ = command.Wait()
	_ = syscall.Kill(-p.pid, syscall.SIGKILL) // A wrapper's children must not outlive it.
	exit := Exit{
		NodeID:  n.description.ID,
		Status:  command.ProcessState.String(),
		LogFile: n.description.LogFile,
		LogTail: readLogTail(n.description.LogFile),
	}
	c.mutex.Lock()
	if hasStarted := c.isDescribed && len(c.unconfirmedIDs) == 0; !c.options.Temporary && (n.isUnchanged || hasStarted) {
		c.recordExit(n.description.ID)
	}
	n.process = nil
	c.updateWatchdogLocked()
	isUnexpected := !p.isStopping
	if isUnexpected {
		c.exits = append(c.exits, exit)
	}
	c.mutex.Unlock()
	close(p.exited)
	if isUnexpected && c.options.OnExit != nil {
		c.options.OnExit(exit)
	}
}

func (c *Cluster) updateWatchdogLocked() {
	var groupIDs []int
	for _, n := range c.nodes {
		if n.process != nil {
			groupIDs = append(groupIDs, n.process.pid)
		}
	}
	c.watchdog.setProcessGroups(groupIDs)
}

// stopNode sends signal, and SIGKILL after stopTimeout. It returns when the node is down.
func (c *Cluster) stopNode(n *node, signal syscall.Signal) {
	c.mutex.Lock()
	p := n.process
	if p != nil {
		p.isStopping = true
		_ = syscall.Kill(-p.pid, signal)
		_ = syscall.Kill(-p.pid, syscall.SIGCONT)
	}
	c.mutex.Unlock()
	if p == nil {
		return
	}
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = syscall.Kill(-p.pid, syscall.SIGKILL)
		<-p.exited
	}
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // Fails for a shorter file, which is then read from its start.
	data, _ := io.ReadAll(io.LimitReader(file, logTailBytes))
	return strings.TrimSpace(strings.ToValidUTF8(string(data), ""))
}

// formatSeeds returns the value of --join.
func (c *Cluster) formatSeeds() string {
	var peerAddresses []string
	for _, peer := range c.spec.Nodes {
		peerAddresses = append(peerAddresses, peer.PeerAddress)
	}
	return strings.Join(peerAddresses, ",")
}
