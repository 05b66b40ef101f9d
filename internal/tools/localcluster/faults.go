package localcluster

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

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

// Pause sends SIGSTOP to a running node.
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
	return syscall.Kill(-n.process.pid, signal)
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
