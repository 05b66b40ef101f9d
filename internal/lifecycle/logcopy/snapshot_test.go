package logcopy

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const testGroupID, sourceReplicaID = 1, 7

var testHasher = keyindex.NewHasher([16]byte{})

// mockNode is the Host and the one Member of a Service, over a real store.
type mockNode struct {
	Member // Nil: no test uses the methods of a leader.
	*Config
	group        *Group
	state        *groupstate.State
	spaceLevel   storage.SpaceLevel
	installed    *replica.Snapshot
	appliedIndex uint64

	source       *mockNode
	onResponse   func(*peerpb.Response) // If set, it may change each response from source.
	onRequest    func(*peerpb.Request)
	fetchedBytes int
	requestCount int
	// refusedMethods are those that source does not know.
	refusedMethods []peerpb.Request_Method
}

type fixture struct {
	t                *testing.T
	loop             *disktest.Loop
	source, receiver *mockNode
}

// newFixture gives the source roundCount appends of 4,000 bytes in each of the logs 1 to logCount.
func newFixture(t *testing.T, logCount uint64, roundCount int) *fixture {
	random := rand.New(rand.NewPCG(1, 1))
	disk := vfs.NewMemory(random)
	f := &fixture{t: t, loop: disktest.NewLoop(random, disk)}
	startNode := func(directory string) *mockNode {
		n := &mockNode{state: groupstate.New(), source: f.source}
		store := disktest.Must(storage.Open(storage.Options{
			Loop: f.loop, FS: disk, Directory: directory, Random: random, OnFatal: disktest.Check, SegmentBytes: 1 << 20,
		}))
		n.Config = &Config{
			Loop: f.loop, Store: store.Shards[0], Metadata: metadata.NewState(), Random: random, Logger: slog.New(slog.DiscardHandler),
			Caller: n, Host: n,
		}
		n.group = NewService(*n.Config).AddGroup(testGroupID, n)
		store.Start(n)
		return n
	}
	f.source = startNode("/source")
	f.receiver = startNode("/receiver")
	for range roundCount {
		for logID := range logCount {
			f.source.addAppend(logID + 1)
		}
		f.source.Store.WAL.Flush()
		f.loop.Advance(10 * time.Millisecond)
	}
	f.loop.Advance(5 * time.Second)
	return f
}

func makeKey(logID, offset uint64) keyindex.Key {
	return testHasher.MakeKey(logID, binary.AppendUvarint(nil, offset))
}

func (n *mockNode) addAppend(logID uint64) {
	if n.state.Logs[logID] == nil {
		n.state.Logs[logID] = &groupstate.Log{TenantID: logID}
	}
	log, records := n.state.Logs[logID], [][]byte{bytes.Repeat([]byte{byte(n.Random.Uint32())}, 4000)}
	digest, bodyBytes := record.DigestRecords(records)
	added := record.Append{
		CommitTime: n.Loop.UnixNano(), Digest: digest, FirstOffset: log.EndOffset, FirstByte: log.EndByte, RecordCount: 1, BodyBytes: uint32(bodyBytes),
	}
	location := n.Store.WAL.Append(record.EncodeBody(added.EncodeEnvelope(nil), records))
	n.Store.Logs.Add(logID, &added, []wal.Location{location})
	n.Store.Keys.Put(logID, makeKey(logID, log.EndOffset), keyindex.Value{CommitTime: added.CommitTime, FirstOffset: log.EndOffset, RecordCount: 1})
	log.EndOffset, log.EndByte, log.LastTime = log.EndOffset+1, log.EndByte+uint64(location.Length), added.CommitTime
}

func (n *mockNode) CaptureState() storage.Capture {
	return storage.Capture{State: func() []byte { return nil }, ReplayPosition: n.Store.WAL.GetEndPosition(), RetainPosition: n.Store.WAL.GetEndPosition()}
}

func (n *mockNode) GetPinnedPosition() uint64                     { return math.MaxUint64 }
func (n *mockNode) GetNodeSpaceLevel(uint32) storage.SpaceLevel   { return n.spaceLevel }
func (n *mockNode) IsNodeInContact(uint32) bool                   { return true }
func (n *mockNode) IsNeededForQuorum(replica.Configuration) bool  { return false }
func (n *mockNode) DescribeCatchUp(uint32) CatchUp                { return CatchUp{} }
func (n *mockNode) AppendCopiedData(data []byte) wal.Location     { return n.Store.WAL.Append(data) }
func (n *mockNode) CheckStorageError(err error) error             { return err }
func (n *mockNode) GetState() *groupstate.State                   { return n.state }
func (n *mockNode) GetAppliedIndex() uint64                       { return n.appliedIndex }
func (n *mockNode) IsStartedAs(replicaID uint64) bool             { return replicaID == sourceReplicaID }
func (n *mockNode) StepCopiedSnapshot(snapshot *replica.Snapshot) { n.installed = snapshot }
func (n *mockNode) RequestSnapshotCheckpoint(done func())         { n.Store.RequestCheckpoint(done) }

func (n *mockNode) Call(_ uint32, request *peerpb.Request, _ time.Duration, done func(*peerpb.Response)) {
	if n.onRequest != nil {
		n.onRequest(request)
	}
	if n.requestCount++; slices.Contains(n.refusedMethods, request.Method) {
		n.Loop.Post(func() {
			done(&peerpb.Response{Failure: fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "unknown peer method")})
		})
		return
	}
	n.source.group.service.ServeFetch(0, request, func(response *peerpb.Response, failure *fairlogv1.Failure) {
		if response == nil {
			response = &peerpb.Response{Failure: failure}
		}
		if n.onResponse != nil {
			n.onResponse(response)
		}
		n.fetchedBytes += len(response.Data)
		n.Loop.After(time.Millisecond, func() { done(response) })
	})
}

// copySnapshot offers the source's state, and reports whether the receiver installs it.
func (f *fixture) copySnapshot() bool {
	state := disktest.Must(groupstate.Decode(f.source.group.encodeSnapshotState()))
	f.receiver.group.OfferSnapshot(&replica.Snapshot{Index: 9}, state, sourceReplicaID, 0)
	f.loop.Advance(20 * time.Second)
	return f.receiver.installed != nil
}

func (f *fixture) readLog(n *mockNode, logID uint64) (content []byte) {
	for offset := n.Store.Logs.GetStartOffset(logID); offset < n.Store.Logs.GetEndOffset(logID); {
		n.Store.Logs.Read(logID, offset, math.MaxUint64, 8<<20, 1, func(data []byte, err error) {
			disktest.Check(err)
			content, offset = append(content, data...), offset+uint64(len(disktest.Must(record.SplitVerified(data))))
		})
		f.loop.Advance(time.Second)
	}
	return content
}

func (f *fixture) requireEqualLogs() {
	f.t.Helper()
	for _, logID := range f.source.state.ListLogIDs() {
		if actual, expected := f.readLog(f.receiver, logID), f.readLog(f.source, logID); !bytes.Equal(actual, expected) {
			f.t.Fatalf("log %d has %d bytes that differ from the source's %d", logID, len(actual), len(expected))
		}
		foundCount, expected := uint64(0), f.source.state.Logs[logID].EndOffset
		for offset := range expected {
			f.receiver.Store.Keys.Load(logID, makeKey(logID, offset), func(value keyindex.Value, found bool, _ error) {
				if found && value.FirstOffset == offset {
					foundCount++
				}
			})
		}
		if f.loop.Advance(5 * time.Second); foundCount != expected {
			f.t.Fatalf("log %d has %d keys, expected %d", logID, foundCount, expected)
		}
	}
}

func TestSnapshotCopiesRecordsAndKeysPastTheWAL(t *testing.T) {
	f := newFixture(t, logstore.MaxRangeCount+6, 50)
	for logID, offset := range map[uint64]uint64{2: 20, 3: 50} {
		f.source.state.Logs[logID].Start.Offset = offset
		f.source.Store.Logs.Trim(logID, offset)
	}
	expected := f.receiver.Store.WAL.GetEndPosition()
	if !f.copySnapshot() || f.receiver.Store.WAL.GetEndPosition() != expected {
		t.Fatalf("installed = %v, WAL end = %d, expected a snapshot and %d", f.receiver.installed, f.receiver.Store.WAL.GetEndPosition(), expected)
	}
	f.requireEqualLogs()
}

func TestInterruptedCopyKeepsItsProgress(t *testing.T) {
	f := newFixture(t, 10, 400)
	f.receiver.onResponse = func(response *peerpb.Response) {
		if f.receiver.fetchedBytes > 6<<20 {
			response.Data, response.Failure = nil, fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "injected timeout")
		}
	}
	if f.copySnapshot() || f.receiver.group.IsReceiving() {
		t.Fatal("the snapshot was not abandoned after a timeout")
	}
	f.receiver.onResponse = nil
	if limit := int(f.source.state.CountRetainedBytes()) * 11 / 10; !f.copySnapshot() || f.receiver.fetchedBytes > limit {
		t.Fatalf("installed = %v after %d fetched bytes, expected a snapshot and at most %d", f.receiver.installed, f.receiver.fetchedBytes, limit)
	}
	f.requireEqualLogs()
}

func TestDamagedPageIsNeverStored(t *testing.T) {
	f := newFixture(t, 2, 10)
	f.receiver.onResponse = func(response *peerpb.Response) {
		if len(response.Data) > 1000 { // Pages of keys are smaller.
			response.Data[1000] ^= 1
		}
	}
	if f.copySnapshot() || f.receiver.Store.Logs.GetEndOffset(1) > 0 {
		t.Fatal("the receiver stored a damaged page")
	}
	f.receiver.onResponse = nil
	f.copySnapshot()
	f.requireEqualLogs()
}

func TestAbandonedSnapshotChangesNoLogAfterwards(t *testing.T) {
	f := newFixture(t, 2, 10)
	f.receiver.onResponse = func(*peerpb.Response) { f.loop.After(2*time.Millisecond, f.receiver.group.AbandonSnapshot) }
	if f.copySnapshot() || f.receiver.Store.Logs.GetEndOffset(1) > 0 || len(f.receiver.group.ListCopiedLogs()) != 2 {
		t.Fatalf("end offset = %d with copied logs %v, expected 0 after a write to both logs",
			f.receiver.Store.Logs.GetEndOffset(1), f.receiver.group.ListCopiedLogs())
	}
}

func TestSnapshotWaitsWhileTheDiskIsFull(t *testing.T) {
	f := newFixture(t, 2, 10)
	if f.receiver.spaceLevel = storage.SpaceFull; f.copySnapshot() || f.receiver.fetchedBytes > 0 {
		t.Fatalf("a full disk fetched %d bytes, expected 0", f.receiver.fetchedBytes)
	}
	f.receiver.spaceLevel = storage.SpaceAvailable
	f.receiver.group.service.Tick()
	f.loop.Advance(time.Second)
	f.requireEqualLogs()
}

func TestFetchOfAnotherReplicaIsRefused(t *testing.T) {
	f := newFixture(t, 1, 1)
	var actual fairlogv1.Reason
	request := &peerpb.Request{Method: peerpb.Request_FETCH_RECORDS, GroupId: testGroupID, ReplicaId: sourceReplicaID + 1, LogId: 1, EndOffset: 1}
	f.receiver.Call(0, request, 0, func(response *peerpb.Response) { actual = response.Failure.GetReason() })
	if f.loop.Advance(time.Second); actual != fairlogv1.Reason_UNAVAILABLE {
		t.Fatalf("reason = %v, expected UNAVAILABLE", actual)
	}
}
