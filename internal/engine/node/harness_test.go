package node_test

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	keyFileName       = "cluster.key"
	dataDirectoryName = "node-1"
	testSegmentBytes  = 128 << 10
)

// harness runs the engine of a one-node cluster on real files, in virtual time.
type harness struct {
	t        *testing.T
	loop     *eventloop.Manual
	idleTime time.Duration // That the node's clocks have skipped.
	store    *storage.Store
	metadata *metadata.State
	engine   *node.Node
}

// shardLoop lets several shards run on the loop of a harness.
type shardLoop struct {
	*eventloop.Manual
	harness   *harness
	batchHook func()
}

func (l *shardLoop) SetBatchHook(hook func()) { l.batchHook = hook }
func (l *shardLoop) Now() time.Duration       { return l.Manual.Now() + l.harness.idleTime }
func (l *shardLoop) UnixNano() int64          { return l.Manual.UnixNano() + int64(l.harness.idleTime) }

func (h *harness) createLoops(count int) (loops []eventloop.Loop) {
	for range count {
		loops = append(loops, &shardLoop{Manual: h.loop, harness: h, batchHook: func() {}})
	}
	h.loop.SetBatchHook(func() {
		for _, loop := range loops {
			loop.(*shardLoop).batchHook()
		}
	})
	return loops
}

// nullTransport is the transport of a node without peers.
type nullTransport struct{}

func (nullTransport) SetGate(transport.Gate)                                        {}
func (nullTransport) GetPeerState(uint32) transport.PeerState                       { return transport.PeerState{} }
func (nullTransport) SetHandler(transport.Handler)                                  {}
func (nullTransport) SetAddress(uint32, string)                                     {}
func (t nullTransport) GetSender(int) transport.Sender                              { return t }
func (nullTransport) HasBacklog(uint32, transport.Class) bool                       { return false }
func (nullTransport) Send(uint32, transport.Class, [][]byte, ...*bufferpool.Buffer) {}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openStore returns a harness without an engine, and the configuration of that engine.
func openStore(t *testing.T, directory string, startTime time.Duration, shardCount int) (*harness, node.Config) {
	t.Helper()
	key, err := clusterkey.Load(filepath.Join(directory, keyFileName))
	requireNoError(t, err)
	h := &harness{t: t, loop: eventloop.NewManual(), metadata: metadata.NewState()}
	h.loop.Advance(startTime)
	dataDirectory := filepath.Join(directory, dataDirectoryName)
	loops := h.createLoops(max(shardCount, storage.CountShards(vfs.NewOS(), dataDirectory)))
	random, logger := rand.New(rand.NewPCG(1, uint64(startTime))), slog.New(slog.NewTextHandler(t.Output(), nil))
	onFatal := func(err error) { t.Fatalf("the node stopped: %v", err) }
	h.store, err = storage.Open(storage.Options{
		Loop: loops[0], ShardLoops: loops, FS: vfs.NewOS(), Directory: dataDirectory, ClusterID: key.GetClusterID(), NodeID: 1,
		Random: random, Logger: logger, OnFatal: onFatal, SegmentBytes: testSegmentBytes,
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = h.store.Close() })
	return h, node.Config{
		NodeID: 1, Loops: loops, SurplusShardCount: len(loops) - shardCount, Store: h.store, Transport: nullTransport{}, Metadata: h.metadata,
		HashSecret: key.GetHashSecret(), Random: random, Logger: logger, OnFatal: onFatal,
		Continuity:       rollback.ResumeContinuityMark(make([]uint64, rollback.MarkFileWordCount), 0, h.store.GetDiskID(), h.store.GetBoots()),
		AssumeNoRollback: true, // No continuity mark outlives a harness.
	}
}

// openHarness starts the node in directory, at startTime after the virtual clock's epoch.
func openHarness(t *testing.T, directory string, startTime time.Duration) *harness {
	t.Helper()
	h, config := openStore(t, directory, startTime, 1)
	h.startEngine(config)
	return h
}

func (h *harness) startEngine(config node.Config) {
	h.t.Helper()
	var err error
	h.engine, err = node.New(config)
	requireNoError(h.t, err)
	h.engine.SetSeeds(nil)
	h.loop.Advance(2 * time.Second) // For the elections.
}

func (h *harness) getTime() time.Time { return time.Unix(0, h.loop.UnixNano()).Add(h.idleTime) }

func (h *harness) findShard(tenant string) nodeapi.Shard {
	return h.engine.ListShards()[h.engine.GetShardIndex(h.metadata.GetTenant(h.getTenantID(tenant)).GroupId)]
}

func (h *harness) changeMetadata(command *metadatapb.Command) {
	h.t.Helper()
	requireResult(h, func(done func(struct{}, *fairlogv1.Failure)) {
		h.engine.ProposeMetadata(command, func(failure *fairlogv1.Failure) { done(struct{}{}, failure) })
	})
}

func (h *harness) writeCheckpoint() {
	h.t.Helper()
	requireResult(h, func(done func(struct{}, *fairlogv1.Failure)) {
		h.store.RequestCheckpoint(func() { done(struct{}{}, nil) })
	})
}

func (h *harness) trimLog(tenant string, offset uint64) {
	h.t.Helper()
	requireResult(h, func(done func(uint64, *fairlogv1.Failure)) {
		h.findShard(tenant).Trim(nodeapi.TrimRequest{TenantID: h.getTenantID(tenant), Offset: offset}, done)
	})
}

// waitForResult runs the loop until start's callback has been called.
func waitForResult[Result any](h *harness, start func(done func(Result, *fairlogv1.Failure))) (result Result, failure *fairlogv1.Failure) {
	h.t.Helper()
	isDone := false
	start(func(r Result, f *fairlogv1.Failure) { result, failure, isDone = r, f, true })
	for deadline := h.loop.Now() + time.Minute; !isDone; h.loop.Advance(time.Millisecond) {
		if h.loop.Now() > deadline {
			h.t.Fatal("the engine did not answer within a minute")
		}
	}
	return result, failure
}

// requireResult is waitForResult for a request that must succeed.
func requireResult[Result any](h *harness, start func(done func(Result, *fairlogv1.Failure))) Result {
	h.t.Helper()
	result, failure := waitForResult(h, start)
	if failure != nil {
		h.t.Fatalf("failure = %v, expected none", failure)
	}
	return result
}

func (h *harness) getTenantID(name string) uint64 {
	h.t.Helper()
	tenant := h.metadata.GetTenantByName(name)
	if tenant == nil {
		h.t.Fatalf("tenant %q does not exist", name)
	}
	return tenant.Id
}

// testAppend is the content of one append.
type testAppend struct {
	tenant, key string
	headers     map[string]string
	records     [][]byte
	isBulk      bool
	streams     *nodeapi.AppendStreams
}

// appendSink uploads the body of a bulk append as it is granted.
type appendSink struct {
	shard     nodeapi.Shard
	body      []byte
	sentBytes uint32
	done      func(nodeapi.AppendResult, *fairlogv1.Failure)
}

func (s *appendSink) GrantBytes(request *nodeapi.Append, grantedBytes uint32) {
	for chunk := range slices.Chunk(s.body[s.sentBytes:grantedBytes], fairlogv1.MaxChunkBytes) {
		s.shard.GetLoop().Post(func() { s.shard.AddChunk(request, bufferpool.Wrap(chunk)) })
	}
	s.sentBytes = grantedBytes
}

func (s *appendSink) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) {
	s.done(result, result.Failure)
}

func (h *harness) submitAppend(a testAppend, fenceToken uint64) nodeapi.AppendResult {
	h.t.Helper()
	digest, bodyBytes := record.DigestRecords(a.records)
	sink := &appendSink{shard: h.findShard(a.tenant)}
	request := &nodeapi.Append{
		TenantID: h.getTenantID(a.tenant), Key: []byte(a.key), Headers: record.EncodeHeaders(a.headers), Records: a.records,
		RecordCount: uint32(len(a.records)), BodyBytes: uint32(bodyBytes), Digest: digest, FenceToken: fenceToken, Streams: a.streams, Sink: sink,
	}
	if a.isBulk {
		request.Records, sink.body = nil, record.EncodeBody(nil, a.records)
	}
	result, _ := waitForResult(h, func(done func(nodeapi.AppendResult, *fairlogv1.Failure)) {
		sink.done = done
		sink.shard.SubmitAppends(request)
	})
	return result
}

func (h *harness) resolveKey(tenant, key string) *fairlogv1.KeyResponse {
	h.t.Helper()
	return requireResult(h, func(done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
		h.findShard(tenant).QueryKey(nodeapi.KeyQuery{TenantID: h.getTenantID(tenant), Key: []byte(key), FirstSentTime: h.getTime().UnixNano(), Resolve: true}, done)
	})
}

func (h *harness) readLog(tenant string, offset uint64) (nodeapi.ReadResult, *fairlogv1.Failure) {
	h.t.Helper()
	return waitForResult(h, func(done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
		h.findShard(tenant).Read(nodeapi.ReadRequest{TenantID: h.getTenantID(tenant), Offset: offset, MaxBytes: 1 << 20}, done)
	})
}
