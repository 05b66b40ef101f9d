package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/platform/bytesize"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const (
	specFileName     = "cluster.yaml"
	keyFileName      = "cluster.key"
	lockFileName     = "cluster.lock"
	tlsDirectoryName = "tls"

	defaultNodeCount  = 3
	defaultZoneCount  = 3
	defaultGroupCount = 8
)

// openDirectory creates and locks the cluster's directory, and starts the watchdog.
func (c *Cluster) openDirectory() error {
	directory, err := filepath.Abs(cmp.Or(c.options.Directory, os.TempDir()))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	temporaryDirectory := ""
	if c.options.Temporary {
		if directory, err = os.MkdirTemp(directory, "fairlog-"); err != nil {
			return err
		}
		temporaryDirectory = directory
	}
	c.directory = directory
	if c.watchdog, err = startWatchdog(temporaryDirectory); err != nil {
		return err
	}
	if c.options.LogDirectory, err = filepath.Abs(cmp.Or(c.options.LogDirectory, directory)); err != nil {
		return err
	}
	if err := os.MkdirAll(c.options.LogDirectory, 0o700); err != nil {
		return err
	}
	lockFile, err := os.OpenFile(c.getPath(lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = lockFile.Close()
		return fmt.Errorf("directory %q is in use by another local cluster: %w", directory, err)
	}
	c.lockFile = lockFile
	return c.removeDescription()
}

// loadOrCreate sets the spec and the credentials from the directory, which it first initializes if necessary.
func (c *Cluster) loadOrCreate(ctx context.Context) error {
	data, err := os.ReadFile(c.getPath(specFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = c.create(ctx)
	} else if err == nil {
		err = c.loadSpec(data)
	}
	if err != nil {
		return err
	}
	key, err := clusterkey.Load(c.getPath(keyFileName))
	if err != nil {
		return err
	}
	c.clusterID = key.GetClusterID()
	c.watchdog.runtimeDirectory = filepath.Dir(c.getRuntimeDirectory(1)) // Nodes that start together need no marks.
	if err := c.RenewAdminToken(); err != nil {
		return err
	}
	return c.setUpTLS()
}

func (c *Cluster) loadSpec(data []byte) error {
	if err := yaml.Unmarshal(data, &c.spec); err != nil {
		return fmt.Errorf("parse %s: %w", c.getPath(specFileName), err)
	}
	if len(c.spec.Nodes) == 0 {
		return fmt.Errorf("parse %s: nodes is empty", c.getPath(specFileName))
	}
	zones := map[string]bool{}
	for _, nodeSpec := range c.spec.Nodes {
		zones[nodeSpec.Zone] = true
	}
	nodeCount, options := len(c.spec.Nodes), c.options
	if cmp.Or(options.NodeCount, nodeCount) != nodeCount ||
		min(cmp.Or(options.ZoneCount, len(zones)), nodeCount) != len(zones) ||
		cmp.Or(options.GroupCount, c.spec.GroupCount) != c.spec.GroupCount ||
		options.BasePort != 0 && formatAddress(options.BasePort) != c.spec.Nodes[0].GRPCAddress {
		return fmt.Errorf("directory %q holds a cluster of %d nodes, %d zones and %d groups at %s, which the options contradict: "+
			"omit them to restart that cluster, or use another directory",
			c.directory, nodeCount, len(zones), c.spec.GroupCount, c.spec.Nodes[0].GRPCAddress)
	}
	return checkNodeAddressesFree(c.spec.Nodes)
}

// create initializes every node. cluster.yaml appears last, and a failure deletes what was created.
func (c *Cluster) create(ctx context.Context) (err error) {
	if c.spec, err = makeSpec(c.options); err != nil {
		return err
	}
	pendingSpecPath := c.getPath(specFileName + ".pending")
	paths := []string{pendingSpecPath, c.getPath(keyFileName)}
	for _, nodeSpec := range c.spec.Nodes {
		paths = append(paths, c.getDataDirectory(nodeSpec.ID))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("directory %q has %s but no %s: delete its content or use another directory",
				c.directory, filepath.Base(path), specFileName)
		}
	}
	defer func() {
		if err != nil {
			for _, path := range paths {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}()
	if err := writeSpec(pendingSpecPath, c.spec); err != nil {
		return err
	}
	if err := c.createKeyFile(); err != nil {
		return err
	}
	var initializations errgroup.Group
	initializations.SetLimit(8)
	for _, nodeSpec := range c.spec.Nodes {
		initializations.Go(func() error { return c.initializeNode(ctx, pendingSpecPath, nodeSpec.ID) })
	}
	if err := initializations.Wait(); err != nil {
		return err
	}
	return os.Rename(pendingSpecPath, c.getPath(specFileName))
}

func (c *Cluster) createKeyFile() error {
	if c.options.KeyPath == "" {
		return clusterkey.Generate(c.GetKeyPath())
	}
	content, err := os.ReadFile(c.options.KeyPath)
	if err != nil {
		return err
	}
	return os.WriteFile(c.GetKeyPath(), content, 0o600)
}

// initializeNode runs the nodes' own binary, so that another build writes its own formats.
func (c *Cluster) initializeNode(ctx context.Context, specPath string, nodeID uint32) error {
	output, err := exec.CommandContext(ctx, c.options.Binary, "init", "--spec", specPath,
		"--node-id", strconv.Itoa(int(nodeID)), "--data-dir", c.getDataDirectory(nodeID),
		"--cluster-key-file", c.getPath(keyFileName)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("initialize node %d: %w: %s", nodeID, err, bytes.TrimSpace(output))
	}
	return nil
}

func makeSpec(options Options) (metadata.Spec, error) {
	spec := metadata.Spec{GroupCount: cmp.Or(options.GroupCount, defaultGroupCount), PointCapacity: bytesize.Rate(options.PointCapacity)}
	nodeCount := cmp.Or(options.NodeCount, defaultNodeCount)
	basePort := cmp.Or(options.BasePort, options.DefaultBasePort)
	if basePort == 0 {
		var err error
		if basePort, err = FindFreePorts(nodeCount*portsPerNode, nil); err != nil {
			return spec, err
		}
	}
	for index := range nodeCount {
		zone := GetZone(index+1, nodeCount, cmp.Or(options.ZoneCount, defaultZoneCount))
		spec.Nodes = append(spec.Nodes, makeNodeSpec(uint32(index+1), zone, basePort+index*portsPerNode))
	}
	return spec, checkNodeAddressesFree(spec.Nodes)
}

func makeNodeSpec(nodeID uint32, zone string, basePort int) metadata.NodeSpec {
	return metadata.NodeSpec{
		ID:          nodeID,
		Zone:        zone,
		GRPCAddress: formatAddress(basePort),
		HTTPAddress: formatAddress(basePort + 1),
		PeerAddress: formatAddress(basePort + 2),
	}
}

func listAddresses(nodeSpecs []metadata.NodeSpec) []string {
	var addresses []string
	for _, nodeSpec := range nodeSpecs {
		addresses = append(addresses, nodeSpec.GRPCAddress, nodeSpec.HTTPAddress, nodeSpec.PeerAddress)
	}
	return addresses
}

func checkNodeAddressesFree(nodeSpecs []metadata.NodeSpec) error {
	for _, address := range listAddresses(nodeSpecs) {
		if err := checkAddressFree(address); err != nil {
			return fmt.Errorf("node address %s is not available: %w", address, err)
		}
	}
	return nil
}

func writeSpec(path string, spec metadata.Spec) error {
	data, err := yaml.Marshal(spec)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}
