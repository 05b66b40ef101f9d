// Package node assembles the engine of one fairlog node from its control plane and its shards.
package node

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/control"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// defaultReplicationBytes is that of a memory limit of 1 GiB.
const defaultReplicationBytes = 64 << 20

// Config holds what a node is built from. Every field but Archive and Observer is required.
type Config struct {
	NodeID uint32
	Loops  []eventloop.Loop // One for each shard. The first is the control loop.
	// SurplusShardCount is the number of last Loops that exist only because Store has that many shards. Their groups move to the others.
	SurplusShardCount int
	Store             *storage.Store
	Transport         transport.Transport
	Metadata          *metadata.State // Empty; the node is its only writer.
	HashSecret        [16]byte
	Random            *rand.Rand
	Logger            *slog.Logger
	Admission         admission.Policy
	Archive           archiver.Options
	Continuity        *rollback.ContinuityMark // Resumed for this boot of Store.
	MarkLocation      rollback.MarkLocation    // Of Continuity.
	// AssumeNoRollback lets a majority clear a disk that may be an old copy. See journal/restart-rule.md.
	AssumeNoRollback bool
	// MaxTenantCount, unless 0, is the result of memorylimit.Plan.GetMaxTenantCount.
	MaxTenantCount int
	// ReplicationBytes, unless 0, is memorylimit.Plan.ReplicationBytes.
	ReplicationBytes int
	// OnFatal receives the error that stopped the node. If it wraps vfs.ErrCorrupt, the data
	// directory must be quarantined before the next start.
	OnFatal func(error)
	// Observer is nil except in the simulator.
	Observer shard.Observer
}

// Node is the engine: a control plane, and its shards.
type Node struct {
	*control.Node
	shards []*shard.Shard
	rounds leader.RoundClock
}

// New recovers a node from its store, and starts it. It blocks while it replays the WAL. An error
// that wraps vfs.ErrCorrupt means that the data directory must be quarantined.
func New(config Config) (*Node, error) {
	var shardConfigs []control.ShardConfig
	for index, loop := range config.Loops {
		random, store := config.Random, config.Store.Shards[index]
		if index > 0 {
			random = rand.New(rand.NewPCG(config.Random.Uint64(), config.Random.Uint64()))
		}
		shardConfigs = append(shardConfigs, control.ShardConfig{Loop: loop, Random: random, Indexes: &groupstate.Indexes{
			Logs: store.Logs, Keys: store.Keys, Hasher: keyindex.NewHasher(config.HashSecret), Retained: groupstate.RetainedLogs{},
		}})
	}
	n := &Node{Node: control.New(control.Config{
		NodeID: config.NodeID, Store: config.Store, Transport: config.Transport, Metadata: config.Metadata,
		Logger: config.Logger, Continuity: config.Continuity, MarkLocation: config.MarkLocation,
		AssumeNoRollback: config.AssumeNoRollback, MaxTenantCount: config.MaxTenantCount, OnFatal: config.OnFatal,
		Shards: shardConfigs, ActiveShardCount: len(config.Loops) - config.SurplusShardCount,
		// Unsynced entries also displace the WAL's cache.
		MaxReceiveWindowBytes: uint64(cmp.Or(config.ReplicationBytes, defaultReplicationBytes)) * 3 / 2,
	})}
	for index, own := range shardConfigs {
		n.shards = append(n.shards, n.newShard(config, index, own))
	}
	if err := n.Start(n.shards); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) newShard(config Config, index int, own control.ShardConfig) *shard.Shard {
	host, peers, store := n.GetShardHost(index, own.Loop), n.GetPeers(index), config.Store.Shards[index]
	var first *shard.Shard
	var firstArchiver *archiver.Service
	var firstCopies *logcopy.Service
	if index > 0 {
		first, firstArchiver, firstCopies = n.shards[0], n.shards[0].Archiver, n.shards[0].Copies
	}
	return shard.New(shard.Config{
		NodeID: config.NodeID, Loop: own.Loop, Host: host, WAL: store.WAL, Disk: store, Peers: peers,
		Metadata: config.Metadata, Clock: n.GetClock(), Rounds: &n.rounds, Logger: config.Logger, Observer: config.Observer,
		Indexes: own.Indexes, Random: own.Random, Admission: config.Admission,
		First: first, ShardCount: len(config.Loops), MaxLogMemoryBytes: cmp.Or(config.ReplicationBytes, math.MaxInt) / len(config.Loops),
		NewCopies: func(copyHost logcopy.Host) *logcopy.Service {
			return logcopy.NewService(logcopy.Config{
				NodeID: config.NodeID, Loop: own.Loop, Store: store, Metadata: config.Metadata, Random: own.Random,
				Logger: config.Logger, Caller: peers, Host: copyHost, BootID: host.GetOwnBootID(), First: firstCopies,
			})
		},
		NewArchiver: func(archiverHost archiver.Host) *archiver.Service {
			return archiver.NewService(archiver.Config{
				Options: config.Archive, NodeID: config.NodeID, Host: archiverHost, Loop: own.Loop, Store: store,
				Metadata: config.Metadata, HashSecret: config.HashSecret, Random: own.Random, Logger: config.Logger,
				First: firstArchiver,
			})
		},
	})
}

// ListShards returns the node's shards by index.
func (n *Node) ListShards() (shards []nodeapi.Shard) {
	for _, s := range n.shards {
		shards = append(shards, s)
	}
	return shards
}

// FindShard returns the shard that serves groupID. It is safe for concurrent use.
func (n *Node) FindShard(groupID uint32) *shard.Shard { return n.shards[n.GetShardIndex(groupID)] }
