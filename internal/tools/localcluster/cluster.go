// Package localcluster runs a fairlog cluster on loopback, one process per node, and reads and
// writes the cluster.json through which other commands find it.
//
// A cluster's directory holds cluster.yaml (the layout), cluster.key, node-ID/ and node-ID.log
// for each node, tls/ if TLS is on, and cluster.json while the cluster runs.
package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mattn/go-shellwords"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
const stopTimeout = 10 * time.Second

// Cluster is a set of node processes. Its methods are safe for concurrent use on different nodes.
type Cluster struct {
	options    Options
	directory  string
	wrapper    []string
	clusterID  [16]byte
	adminToken atomic.Value // A string.
	clientTLS  *tls.Config
	lockFile   *os.File
	watchdog   *watchdog

	mutex          sync.Mutex
	spec           metadata.Spec
	nodes          []*node // In the order of spec.Nodes.
	exits          []Exit
	isDescribed    bool // cluster.json has been written.
	isStopped      bool
	unconfirmedIDs []uint32 // See GetUnconfirmedNodeIDs.
}

// Start creates or restarts a cluster. It returns when every node is ready and every group has
// a leader, or GetUnconfirmedNodeIDs has a node, after it has written cluster.json. ctx applies to the start only; call Stop to end the cluster.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	wrapper, err := shellwords.Parse(options.NodeWrapper)
	if err != nil {
		return nil, fmt.Errorf("parse node wrapper %q: %w", options.NodeWrapper, err)
	}
	c := &Cluster{options: options, wrapper: wrapper}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.openDirectory(); err != nil {
		return err
	}
	if err := c.loadOrCreate(ctx); err != nil {
		return err
	}
	for _, nodeSpec := range c.spec.Nodes {
		if _, err := c.registerNode(nodeSpec); err != nil {
			return err
		}
	}
	for _, nodeSpec := range c.spec.Nodes {
		if err := c.Restart(nodeSpec.ID); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.StartTimeout)
	defer cancel()
	if err := c.waitUntilMembersReady(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDescribed = true
	return writeDescription(c.directory, c.describeLocked())
}

// Stop ends every node, and deletes cluster.json, the runtime directories and a temporary directory. It is idempotent.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	wasStopped := c.isStopped
	c.isStopped = true
	nodes := slices.Clone(c.nodes)
	c.mutex.Unlock()
	if wasStopped {
		return nil
	}
	signal := syscall.SIGTERM
	if c.options.Temporary {
		signal = syscall.SIGKILL
	}
	var stopped sync.WaitGroup
	for _, n := range nodes {
		stopped.Go(func() {
			c.stopNode(n, signal)
			_ = n.connection.Close()
		})
	}
	stopped.Wait()
	var errs []error
	if c.lockFile != nil {
		errs = append(errs, c.removeDescription(), c.lockFile.Close())
	}
	if c.watchdog != nil {
		errs = append(errs, c.watchdog.stop())
	}
	return errors.Join(errs...)
}

func (c *Cluster) removeDescription() error {
	if err := os.Remove(filepath.Join(c.directory, DescriptionFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetUnconfirmedNodeIDs returns the nodes whose disks the start has left to the operator. The cluster was then not ready.
func (c *Cluster) GetUnconfirmedNodeIDs() []uint32 { return c.unconfirmedIDs }

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// GetAdminToken returns a token with every scope for all tenants.
func (c *Cluster) GetAdminToken() string {
	token, _ := c.adminToken.Load().(string)
	return token
}

// GetDescriptionPath returns the path of cluster.json.
func (c *Cluster) GetDescriptionPath() string { return c.getPath(DescriptionFileName) }

// GetKeyPath returns the cluster key file of all nodes.
func (c *Cluster) GetKeyPath() string { return c.getPath(keyFileName) }

// RenewAdminToken signs a token with the newest key of the key file. The cluster's own connections use it from now on.
func (c *Cluster) RenewAdminToken() error {
	key, err := clusterkey.Load(c.GetKeyPath())
	if err != nil {
		return err
	}
	token, err := auth.MintAdminToken(key)
	if err != nil {
		return err
	}
	c.adminToken.Store(token)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDescribed {
		return writeDescription(c.directory, c.describeLocked())
	}
	return nil
}

// GetClientTLS returns the configuration that verifies the nodes, or nil if the cluster uses plaintext.
func (c *Cluster) GetClientTLS() *tls.Config { return c.clientTLS }

// GetEndpoints returns the gRPC address of each node.
func (c *Cluster) GetEndpoints() []string { return c.GetDescription().GetEndpoints() }

// GetDescription returns the current content of cluster.json.
func (c *Cluster) GetDescription() *Description {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.describeLocked()
}

// GetUnexpectedExits returns the exits that neither Kill nor Stop caused.
func (c *Cluster) GetUnexpectedExits() []Exit {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.exits)
}

func (c *Cluster) describeLocked() *Description {
	description := &Description{AdminToken: c.GetAdminToken()}
	if c.clientTLS != nil {
		description.TLSDirectory = c.getPath(tlsDirectoryName)
	}
	for _, n := range c.nodes {
		nodeDescription := n.description
		if n.process != nil {
			nodeDescription.PID = n.process.pid
		}
		description.Nodes = append(description.Nodes, nodeDescription)
	}
	return description
}

func (c *Cluster) getNode(nodeID uint32) (*node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, n := range c.nodes {
		if n.description.ID == nodeID {
			return n, nil
		}
	}
	return nil, fmt.Errorf("node %d does not exist: the cluster has %d nodes", nodeID, len(c.nodes))
}

func (c *Cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *Cluster) getDataDirectory(nodeID uint32) string {
	return c.getPath(fmt.Sprintf("node-%d", nodeID))
}

// getRuntimeDirectory returns the default, so the command line also suits a program without --runtime-dir.
func (c *Cluster) getRuntimeDirectory(nodeID uint32) string {
	return rollback.GetDefaultMarkDirectory(c.clusterID, nodeID)
}
