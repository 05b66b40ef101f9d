package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// maxPointLatency bounds the answer to a point append: 1 s in a queue, 5 s for the commit, and ticks.
const maxPointLatency = 6500 * time.Millisecond

// getPayloadPool returns read-only random bytes, of which each record is a slice.
var getPayloadPool = sync.OnceValue(func() []byte {
	pool := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
	return pool
})

// write is an append that a client intends to store, with any number of attempts.
type write struct {
	tenant    *tenant
	key       *key
	records   [][]byte
	digest    uint64
	bodyBytes int
	isBulk    bool
	// headerBytes is the size of a further header, if positive.
	headerBytes int

	streams          []string
	expectedVersions map[string]uint64

	predecessor       *write
	hasExpectedOffset bool
	expectedOffset    uint64
	fenceToken        uint64 // The last one that the client has received.
	isAbandoned       bool
}

// newWrite returns a write with a new key. Tenants use the same key names.
func (s *simulation) newWrite(t *tenant, recordCount, recordBytes int) *write {
	k := &key{name: fmt.Appendf(nil, "key-%d", len(t.keys)), firstSentTime: s.getWallTime()}
	t.keys = append(t.keys, k)
	return s.newWriteOfKey(t, k, recordCount, recordBytes)
}

func (s *simulation) newWriteOfKey(t *tenant, k *key, recordCount, recordBytes int) *write {
	w, pool := &write{tenant: t, key: k}, getPayloadPool()
	for range recordCount {
		start := s.random.IntN(len(pool) - recordBytes)
		w.records = append(w.records, pool[start:start+recordBytes:start+recordBytes])
	}
	w.digest, w.bodyBytes = record.DigestRecords(w.records)
	w.isBulk = fairlogv1.ComputeCost(w.bodyBytes, recordCount) > fairlogv1.MaxPointCost
	s.addStreams(w)
	return w
}

func (w *write) hasSameContent(other *write) bool {
	return w.digest == other.digest && slices.Equal(w.streams, other.streams)
}

// attemptOptions are the variations of one attempt.
type attemptOptions struct {
	serverTimeout time.Duration
	chunkBytes    int           // 0 for the maximum.
	chunkInterval time.Duration // Between chunks.
	cancelAfter   time.Duration // If positive, the client cancels the attempt this long after its arrival.
	stallAtBytes  int           // If positive, the client sends no chunk beyond it.
}

// sender is the nodeapi.AppendSink of one attempt.
type sender struct {
	process  *process
	attempt  *attempt
	options  attemptOptions
	complete func(nodeapi.AppendResult)

	body                    []byte
	sentBytes, grantedBytes int
	isSending               bool
}

// sendAttempt sends one attempt of w.
func (s *simulation) sendAttempt(r route, w *write, options attemptOptions, done func(*fairlogv1.Failure)) {
	a := &attempt{id: uint64(len(s.model.attempts)), write: w, sentTime: s.getWallTime(), fenceToken: w.fenceToken}
	s.model.attempts = append(s.model.attempts, a)
	request := &nodeapi.Append{
		TenantID: w.tenant.id, Key: w.key.name, Headers: a.encodeHeaders(), Records: w.records, Streams: w.convertStreams(),
		RecordCount: uint32(len(w.records)), BodyBytes: uint32(w.bodyBytes), Digest: w.digest,
		HasExpectedOffset: w.hasExpectedOffset, ExpectedOffset: w.expectedOffset,
		FenceToken: a.fenceToken, FirstSentTime: w.key.firstSentTime, Timeout: options.serverTimeout,
	}
	if w.predecessor != nil {
		request.AfterKey = w.predecessor.key.name
	}
	c := call{name: "append", maxLatency: maxPointLatency}
	if w.isBulk {
		c, request.Records = call{name: "upload"}, nil
	}
	s.callEngine(r, c, func(p *process, finish func(*fairlogv1.Failure)) {
		floor := w.tenant.getBounds()
		request.LogEpoch = p.getLogEpoch(w.tenant)
		request.Sink = &sender{process: p, attempt: a, options: options, complete: func(result nodeapi.AppendResult) {
			if s.trace != nil {
				s.writeTrace("node %d: tenant %d, %s, attempt %d: %+v", p.machine.id, w.tenant.id, w.key.name, a.id, result)
			}
			finish(result.Failure)
			s.checkAppendResult(a, floor, result)
		}}
		p.getShard().SubmitAppends(request)
		if options.cancelAfter > 0 {
			p.After(options.cancelAfter, func() { p.getShard().CancelAppend(request) })
		}
	}, done)
}

func (u *sender) CompleteAppend(_ *nodeapi.Append, result nodeapi.AppendResult) { u.complete(result) }

func (u *sender) GrantBytes(request *nodeapi.Append, grantedBytes uint32) {
	s := u.process.simulation
	if int(grantedBytes) <= u.grantedBytes || grantedBytes > request.BodyBytes || grantedBytes < request.BodyBytes && grantedBytes%fairlogv1.MaxChunkBytes != 0 {
		s.fail(checkCredit, "a grant of %d bytes follows one of %d, for a body of %d", grantedBytes, u.grantedBytes, request.BodyBytes)
	}
	if u.body == nil {
		u.body = record.EncodeBody(make([]byte, 0, request.BodyBytes), u.attempt.write.records)
	}
	if u.grantedBytes = int(grantedBytes); !u.isSending {
		u.isSending = true
		u.process.After(2*s.drawNetworkDelay(), func() { u.sendChunk(request) })
	}
}

func (u *sender) sendChunk(request *nodeapi.Append) {
	chunkBytes := u.options.chunkBytes
	if chunkBytes == 0 {
		chunkBytes = fairlogv1.MaxChunkBytes
	}
	start, end := u.sentBytes, min(u.sentBytes+chunkBytes, u.grantedBytes)
	if u.isSending = end > start && (u.options.stallAtBytes == 0 || end <= u.options.stallAtBytes); u.isSending {
		u.sentBytes = end
		u.process.getShard().AddChunk(request, bufferpool.Wrap(u.body[start:end:end]))
		u.process.After(u.options.chunkInterval, func() { u.sendChunk(request) })
	}
}
