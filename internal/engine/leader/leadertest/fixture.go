// Package leadertest runs one leader.Leadership without Raft or peers. The test decides when entries commit.
package leadertest

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// GroupID is the group that a Fixture leads.
const GroupID = 1

// Fixture is a leader of one group, with real storage in memory. It is the Leadership's Log and Group, and the Set's Host.
type Fixture struct {
	// FirstUnsavedID is the lowest metadata ID that no majority has saved, or 0 if there is none.
	FirstUnsavedID uint64
	// MaxConsumerBytes is the result of GetMaxConsumerBytes.
	MaxConsumerBytes int

	Loop       *eventloop.Manual
	Metadata   *metadata.State
	State      *groupstate.State
	Set        *leader.Set
	Leadership *leader.Leadership

	t       testing.TB
	store   *storage.Store
	indexes groupstate.Indexes
	window  *admission.Window

	unapplied                    []replica.Entry
	appliedIndex                 uint64
	startedRound, confirmedRound uint64
}

// New returns a Fixture whose group has the named tenants.
func New(t testing.TB, tenantNames ...string) *Fixture {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	f := &Fixture{
		t: t, Loop: eventloop.NewManual(), Metadata: metadata.NewState(), State: groupstate.New(), window: admission.NewWindow(),
		MaxConsumerBytes: 1 << 30,
	}
	f.Metadata.Restore(NewCluster(t))
	for _, name := range tenantNames {
		f.ChangeMetadata(MakeTenantCreation(name, GroupID))
	}
	var err error
	f.store, err = storage.Open(storage.Options{
		Loop: f.Loop, FS: vfs.NewMemory(random), Directory: "/data", NodeID: 1, Random: random,
		Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { t.Fatal(err) }, SegmentBytes: 1 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	f.indexes = groupstate.Indexes{Logs: f.store.Shards[0].Logs, Keys: f.store.Shards[0].Keys}
	f.Set = leader.NewSet(leader.Config{
		Rounds: new(leader.RoundClock),
		NodeID: 1, Host: f, Loop: f.Loop, Metadata: f.Metadata,
		Scheduler: admission.NewScheduler(admission.Fair, f.Metadata.GetLatencyTarget()),
		Clock:     clock.New(f.Loop), Logs: f.store.Shards[0].Logs, Keys: f.store.Shards[0].Keys, Random: random,
	})
	f.Leadership = f.Set.StartLeadership(GroupID, f, f, f.State)
	f.Loop.SetBatchHook(func() { f.Set.RunRound(f.Loop.Now()) })
	return f
}

// NewCluster returns the metadata of one node with two groups.
func NewCluster(t testing.TB) *metadatapb.Cluster {
	t.Helper()
	cluster, err := metadata.NewCluster(metadata.Spec{GroupCount: 2, Nodes: []metadata.NodeSpec{
		{ID: 1, Zone: "a", PeerAddress: "127.0.0.1:1", GRPCAddress: "127.0.0.1:2", HTTPAddress: "127.0.0.1:3"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

// MakeTenantCreation returns the command that creates a tenant in a group.
func MakeTenantCreation(name string, groupID uint32) *metadatapb.Command {
	request := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: name, GroupId: groupID}}}
	return &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: request}}
}

// ChangeMetadata applies command, which must succeed.
func (f *Fixture) ChangeMetadata(command *metadatapb.Command) {
	f.t.Helper()
	if failure := f.Metadata.Apply(f.Metadata.GetVersion()+1, command); failure != nil {
		f.t.Fatalf("metadata command %v: %v", command, failure)
	}
}

// GetKeys returns the key index.
func (f *Fixture) GetKeys() *keyindex.Index { return f.indexes.Keys }

// GetIOScheduler returns the scheduler of the disk.
func (f *Fixture) GetIOScheduler() *ioscheduler.Scheduler { return f.store.Shards[0].GetIOScheduler() }

// Commit runs the loop, commits every proposal and confirms every read round, until none remains.
func (f *Fixture) Commit() {
	for f.Loop.RunUntilIdle(); len(f.unapplied) > 0 || f.confirmedRound < f.startedRound; f.Loop.RunUntilIdle() {
		f.confirmedRound = f.startedRound
		f.ApplyProposals()
	}
}

// ApplyProposals commits the entries that have been proposed, without running the loop.
func (f *Fixture) ApplyProposals() {
	entries := f.unapplied
	f.unapplied = nil
	for _, entry := range entries {
		f.appliedIndex++
		entry.Buffer.Fill()
		f.State.Apply(&f.indexes, f.appliedIndex, 1, entry.Data, entry.Decoded.(*groupstate.Scan), f.store.WAL.Append(entry.Data))
		f.Leadership.HandleApplied(f.appliedIndex)
	}
}

// ConfirmReadRounds releases the barriers of the rounds that have started, without running the loop.
func (f *Fixture) ConfirmReadRounds() {
	f.confirmedRound = f.startedRound
	f.Set.RunRound(f.Loop.Now())
}

// ReadUncommitted returns the concatenated payloads of the entries that Commit would apply first.
func (f *Fixture) ReadUncommitted() (payloads []byte) {
	for _, entry := range f.unapplied {
		entry.Buffer.Fill()
		payloads = append(payloads, entry.Data...)
	}
	return payloads
}

// Propose implements leader.Log.
func (f *Fixture) Propose(payload []byte, buffer *bufferpool.Buffer, scan any) {
	f.unapplied = append(f.unapplied, replica.Entry{Data: payload, Buffer: buffer.Retain(), Decoded: scan})
}

// GetLastIndex implements leader.Log.
func (f *Fixture) GetLastIndex() uint64 { return f.appliedIndex + uint64(len(f.unapplied)) }

// GetAppliedIndex implements leader.Log.
func (f *Fixture) GetAppliedIndex() uint64 { return f.appliedIndex }

// RequestReadRound implements leader.Log.
func (f *Fixture) RequestReadRound() uint64 { return f.startedRound + 1 }

// StartReadRound implements leader.Log.
func (f *Fixture) StartReadRound() { f.startedRound++ }

// GetConfirmedReadRound implements leader.Log.
func (f *Fixture) GetConfirmedReadRound() uint64 { return f.confirmedRound }

// AppendMembers implements leader.Group.
func (f *Fixture) AppendMembers(members []admission.Member) []admission.Member {
	return append(members, admission.Member{Window: f.window, IsVoter: true, DurableIndex: f.appliedIndex})
}

// IsWriteBacklogged implements leader.Group.
func (f *Fixture) IsWriteBacklogged() bool { return false }

// IsReadOnly implements leader.Group.
func (f *Fixture) IsReadOnly() bool { return false }

// HasMajoritySavedID implements leader.Group.
func (f *Fixture) HasMajoritySavedID(id uint64) bool {
	return f.FirstUnsavedID == 0 || id < f.FirstUnsavedID
}

// GetMaxConsumerBytes implements leader.Group.
func (f *Fixture) GetMaxConsumerBytes() int { return f.MaxConsumerBytes }

// HasRunningPeer implements leader.Group.
func (f *Fixture) HasRunningPeer() bool { return true }

// GetLeader implements leader.Host.
func (f *Fixture) GetLeader(uint32) uint32 { return 0 }

// IsBecomingLeader implements leader.Host.
func (f *Fixture) IsBecomingLeader(uint32) bool { return false }

// CheckStorageError implements leader.Host.
func (f *Fixture) CheckStorageError(err error) error { return err }

// SyncMetadataLater implements leader.Host.
func (f *Fixture) SyncMetadataLater(done func(*fairlogv1.Failure)) { f.Loop.Post(func() { done(nil) }) }

// RequestCheckpoint implements leader.Host.
func (f *Fixture) RequestCheckpoint(done func()) {
	f.store.Shards[0].Keys.Flush(func(_ []byte, err error) {
		if err != nil {
			f.t.Fatal(err)
		}
		done()
	})
}
