package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const (
	maxNodeCount = 1000
	maxZoneCount = 26
)

// Options configures Start. Each zero value selects the default.
type Options struct {
	// Binary is the fairlog executable of the nodes. Default: the running executable.
	Binary string
	// Directory holds the cluster's files. If it already holds a cluster, Start restarts that one.
	// Default: a temporary directory.
	Directory string
	// Temporary creates the cluster in a new subdirectory of Directory, which Stop deletes.
	Temporary bool
	// LogDirectory receives node-ID.log. Default: the cluster's directory.
	LogDirectory string

	// The layout of a new cluster. Default: 3 nodes, up to 3 zones and 8 groups.
	// On a restart, a nonzero value must match the existing cluster.
	NodeCount, ZoneCount, GroupCount int
	// BasePort is node 1's gRPC port. Each node takes three consecutive ports: gRPC, HTTP and peer.
	// Default: free ports. On a restart, a nonzero value must match the existing cluster.
	BasePort int
	// DefaultBasePort applies to a new cluster if BasePort is 0.
	DefaultBasePort int
	// KeyPath is a cluster key file, of which a new cluster uses a copy. Default: a new key.
	KeyPath string
	// PointCapacity is the cluster's point_capacity. Default: the server's.
	PointCapacity uint64

	// NodeWrapper is a command line that precedes each node's command. {id} becomes the node ID.
	NodeWrapper string
	// NodeCoreCount pins each node to that many cores of its own, with taskset. Default: no pinning.
	NodeCoreCount int
	// ClientCoreCount is the part of the cores that the caller keeps busy. Unpinned nodes divide the others.
	ClientCoreCount int
	// Admission is the nodes' --admission.
	Admission string
	// ArchiveURL is the nodes' --archive-url.
	ArchiveURL string
	// TLS creates certificates and uses them on every listener. An existing cluster keeps its setting.
	TLS bool
	// EnableFaultInjection permits SetFaults. A nonzero Model implies it.
	EnableFaultInjection bool
	Model                Model
	// ExtraArguments are appended to each `fairlog serve`. The last value of a flag applies.
	ExtraArguments []string

	// StartTimeout bounds the wait for leaders and readiness. Default: 60 s.
	StartTimeout time.Duration
	// OnExit is called, on another goroutine, when a node exits without Kill or Stop.
	OnExit func(Exit)
}

// Model describes modelled hardware.
type Model struct {
	FsyncLatency        time.Duration
	BandwidthBytes      uint64 // Per second.
	OperationsPerSecond uint32
	RefillInterval      time.Duration
	ZoneRoundTrip       time.Duration
}

// applyDefaults sets the defaults that do not depend on an existing cluster, and validates the layout.
func (o *Options) applyDefaults() error {
	var err error
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else if o.Binary, err = exec.LookPath(o.Binary); err == nil {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err != nil {
		return fmt.Errorf("find the server binary: %w", err)
	}
	o.Temporary = o.Temporary || o.Directory == ""
	o.EnableFaultInjection = o.EnableFaultInjection || o.Model != Model{}
	o.StartTimeout = cmp.Or(o.StartTimeout, time.Minute)
	switch {
	case o.NodeCount < 0 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("node count is %d, expected 1 to %d", o.NodeCount, maxNodeCount)
	case o.ZoneCount < 0 || o.ZoneCount > maxZoneCount:
		return fmt.Errorf("zone count is %d, expected 1 to %d", o.ZoneCount, maxZoneCount)
	case o.GroupCount < 0:
		return fmt.Errorf("group count is %d, expected at least 1", o.GroupCount)
	case o.BasePort < 0 || o.BasePort+portsPerNode*cmp.Or(o.NodeCount, defaultNodeCount) > 65536:
		return fmt.Errorf("base port is %d, expected %d ports for each node between 1 and 65535", o.BasePort, portsPerNode)
	}
	return nil
}

// GetZone returns the zone of a node. Nodes count from 1 and are assigned to zones a, b, c in blocks.
func GetZone(nodeID, nodeCount, zoneCount int) string {
	return string(rune('a' + (nodeID-1)*min(zoneCount, nodeCount)/nodeCount))
}
