package localcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/prometheus/procfs"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const pauseTimeout = 30 * time.Second

// Kill sends SIGKILL to a node and waits until it is down. It does nothing to a node that is down.
func (c *Cluster) Kill(nodeID uint32) error {
	n, err := c.getNode(nodeID)
	if err == nil {
		c.stopNode(n, syscall.SIGKILL)
	}
	return err
}

// Terminate sends SIGTERM to a node and waits until it is down. It sends SIGKILL after stopTimeout.
func (c *Cluster) Terminate(nodeID uint32) error {
	n, err := c.getNode(nodeID)
	if err == nil {
		c.stopNode(n, syscall.SIGTERM)
	}
	return err
}

// Pause sends SIGSTOP to a running node, and returns once its threads have stopped.
func (c *Cluster) Pause(nodeID uint32) error { return c.setPaused(nodeID, true, syscall.SIGSTOP) }

// Resume sends SIGCONT to a running node.
func (c *Cluster) Resume(nodeID uint32) error { return c.setPaused(nodeID, false, syscall.SIGCONT) }

func (c *Cluster) setPaused(nodeID uint32, isPaused bool, signal syscall.Signal) error {
	n, err := c.getNode(nodeID)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.process == nil {
		return fmt.Errorf("node %d is not running", nodeID)
	}
	n.process.isPaused = isPaused
	if err := syscall.Kill(-n.process.pid, signal); err != nil {
		return err
	}
	// On a busy machine, threads go on for milliseconds until one of them has handled the signal.
	for deadline := time.Now().Add(pauseTimeout); isPaused && hasActiveThread(n.process.pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("node %d still runs %v after SIGSTOP", nodeID, pauseTimeout)
		}
	}
	return nil
}

// hasActiveThread reports whether a thread of the process runs or can be woken. It is false without /proc.
func hasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}

// Wipe kills a node and empties its data directory. Restart starts it again.
func (c *Cluster) Wipe(nodeID uint32) error {
	if err := c.Kill(nodeID); err != nil {
		return err
	}
	if err := os.RemoveAll(c.getDataDirectory(nodeID)); err != nil {
		return err
	}
	return os.Mkdir(c.getDataDirectory(nodeID), 0o700)
}

// Reinitialize wipes a node and runs 'fairlog init' for it, which an operator must not do.
func (c *Cluster) Reinitialize(nodeID uint32) error {
	if err := c.Wipe(nodeID); err != nil {
		return err
	}
	return c.initializeNode(context.Background(), c.getPath(specFileName), nodeID)
}

// RunSecondProcess runs another process with a node's ID on dataDirectory and on other ports, as another machine
// would. It returns the output once the process has exited or ctx has ended.
func (c *Cluster) RunSecondProcess(ctx context.Context, nodeID uint32, dataDirectory string) string {
	n, err := c.getNode(nodeID)
	if err != nil {
		return err.Error()
	}
	c.mutex.Lock()
	seeds := c.formatSeeds() // Every other node in the original command can have been removed since.
	c.mutex.Unlock()
	anyPort := formatAddress(0)
	arguments := append(slices.Clone(n.description.Command), "--data-dir", dataDirectory, "--runtime-dir", c.getPath("second-runtime"),
		"--grpc-address", anyPort, "--http-address", anyPort, "--peer-address", anyPort, "--join", seeds)
	output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput()
	return fmt.Sprintf("%s%v", output, err)
}

// SetBinary replaces the executable of a node that is down.
func (c *Cluster) SetBinary(nodeID uint32, path string) error {
	n, err := c.getNode(nodeID)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		n.description.Command = slices.Clone(n.description.Command)
		n.description.Command[slices.Index(n.description.Command, "serve")-1] = path
	}
	return err
}

// SetKeyPath gives a node that is down its own cluster key file.
func (c *Cluster) SetKeyPath(nodeID uint32, path string) error {
	n, err := c.getNode(nodeID)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		n.description.Command = slices.Clone(n.description.Command)
		n.description.Command[slices.Index(n.description.Command, "--cluster-key-file")+1] = path
	}
	return err
}

// SetFaults replaces a node's injected faults; nil clears them. It requires Options.EnableFaultInjection,
// and waits for a node that is starting until ctx ends.
func (c *Cluster) SetFaults(ctx context.Context, nodeID uint32, faults *fairlogv1.SetFaultsRequest) error {
	service, err := c.GetClusterService(nodeID)
	if err != nil {
		return err
	}
	if faults == nil {
		faults = &fairlogv1.SetFaultsRequest{}
	}
	if _, err := service.SetFaults(ctx, faults, grpc.WaitForReady(true)); err != nil {
		return fmt.Errorf("set faults of node %d: %w", nodeID, err)
	}
	return nil
}
