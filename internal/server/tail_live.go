package server

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/server/relaypb"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

// A position at the end of its log is subscribed: its shard, or the relay from its leader, passes each append to the stream's deliveryQueue, and one goroutine
// sends those of all tenants. Whatever is not that simple ends the subscription, and a worker reads it. See journal/live-tail.md.
const (
	// maxBacklogBytes is nodeapi.SubscribeRequest.MaxBacklogBytes after a read.
	maxBacklogBytes = 256 << 10
	// maxEncodedBatchBytes is the limit of TailResponse.batch.
	maxEncodedBatchBytes = 1 << 20
)

// subscribePosition queues position once its subscription has ended. It returns false if its leader has no relay to this node.
func (t *tailStream) subscribePosition(position *tailPosition) bool {
	added := &subscription{queue: t.deliveries, owner: position, onEnd: func() { t.markReady(position) }}
	startHeartbeat := t.scheduleHeartbeat(position, added)
	isAdded := t.addSubscription(position, added)
	if isAdded {
		startHeartbeat()
	}
	return isAdded
}

func (t *tailStream) addSubscription(position *tailPosition, added *subscription) bool {
	s, account := t.server, t.caller.account
	request := nodeapi.SubscribeRequest{TenantID: position.tenantID, LogEpoch: position.logEpoch, Offset: position.offset}
	if position.hasReadToEnd {
		request.MaxBacklogBytes, position.hasReadToEnd = maxBacklogBytes, false
	}
	if t.call == nil { // The first append then ends the subscription.
		request.LogEpoch = 0
	}
	position.payer = s.limiter.GetAccount(position.tenantID)
	if !position.isRemote {
		t.subscriptions.addSubscription(s.limiter.FindTenantInbox(request.TenantID), account, request.TenantID, request, added)
		return true
	}
	core, failure := s.selectReadPeers(account).getClient() // It has made the last read.
	if failure != nil {
		return false
	}
	nodeID := core.GetCachedLeader(position.name)
	return nodeID != 0 && s.subscribeRemotely(nodeID, &relaypb.RelayRequest_Subscription{
		TenantId: request.TenantID, LogEpoch: request.LogEpoch, Offset: request.Offset,
		MaxBacklogBytes: uint32(request.MaxBacklogBytes), TokenId: t.caller.getTokenReference(),
	}, added)
}

// refreshTenant updates isNameReused, and reports whether the tenant exists. It takes no lock while state is unchanged.
func (p *tailPosition) refreshTenant(state *metadata.State) bool {
	if version := state.GetVersion(); version != p.metadataVersion {
		tenant := state.GetTenant(p.tenantID)
		if tenant == nil {
			return false
		}
		p.metadataVersion, p.isNameReused = version, tenant.AmbiguousEndOffset > 0
	}
	return true
}

// sendDeliveries returns when the stream ends.
func (t *tailStream) sendDeliveries() error {
	defer t.deliveries.close()
	for t.deliveries.awaitBatch(t.ctx.Done()) {
		if err := t.sendBatch(); err != nil {
			return err
		}
		t.deliveries.finishBatch()
	}
	return nil
}

// sendBatch returns once gRPC has written the next batch. Meanwhile it holds only the encoding.
func (t *tailStream) sendBatch() error {
	t.call.mutex.Lock() // A worker can get a position as soon as its appends are encoded.
	unlock := sync.OnceFunc(t.call.mutex.Unlock)
	defer unlock()
	buffer, messages, reservedBytes := t.encodeBatch()
	if reservedBytes > 0 {
		defer t.caller.account.Release(tenantlimit.DeliveryBytes, reservedBytes)
		defer t.caller.watchForEviction(tenantlimit.DeliveryBytes, len(buffer.Data))()
	}
	// The batch can have records that were appended after the token had ended.
	if failure := t.server.checkStream(t.caller); failure != nil || len(messages) == 0 {
		return newStatusError(failure)
	}
	last := &trackedMessage{data: messages[len(messages)-1], written: make(chan struct{}, 1)}
	for _, message := range messages[:len(messages)-1] {
		if err := t.call.sendLocked(grpccodec.Encoded{mem.SliceBuffer(message)}); err != nil {
			return err
		}
	}
	err := t.call.sendLocked(last)
	if unlock(); err == nil {
		err = last.awaitWritten(t.call.Context())
	}
	if err == nil { // Otherwise gRPC can still read the buffer.
		buffer.Release()
	}
	return err
}

// encodeBatch takes the next batch, and returns its messages in buffer, for which it has reservedBytes of tenantlimit.DeliveryBytes.
func (t *tailStream) encodeBatch() (buffer *bufferpool.Buffer, messages [][]byte, reservedBytes int) {
	builder := batchBuilderPool.Get().(*batchBuilder)
	defer t.deliveries.releaseBatch()
	defer builder.release()
	builder.metadata, builder.maxPageBytes = t.server.metadata, int(t.maxBytes)
	builder.addChunks(t.deliveries.takeBatch())
	if builder.sizeBytes > smallResponseBytes {
		reservedBytes = builder.sizeBytes
	}
	if len(builder.pages) == 0 || reservedBytes > 0 && !t.deliveries.tryReserveEncoding(reservedBytes) {
		for _, unsent := range builder.pages {
			unsent.subscription.EndSubscription()
		}
		return nil, nil, 0
	}
	t.advancePositions(builder)
	buffer, messages = builder.encodeMessages(t.acceptsBatches)
	return buffer, messages, reservedBytes
}

// advancePositions moves the positions past their pages, and charges their tenants.
func (t *tailStream) advancePositions(builder *batchBuilder) {
	batchWork := tenantlimit.SocketReadWork + tenantlimit.MessageWork
	t.caller.account.ChargeWork(batchWork)
	var prefetcher cpucache.Prefetcher
	for index := range builder.pages {
		builder.pages[index].position.payer.PrefetchAccount(&prefetcher)
	}
	prefetcher.Run()
	for index := range builder.pages {
		sent := &builder.pages[index]
		position, response := sent.position, sent.response
		if position.isNameReused {
			t.server.recordPage(t.ctx, position.tenantID, pageBounds{position.offset, response.NextOffset})
		}
		position.offset, position.byName, position.mayForward = response.NextOffset, nil, position.isRemote
		pageWork := tenantlimit.ReadAppendWork + time.Duration(len(response.Records))*tenantlimit.FieldWork + time.Duration(sent.sizeBytes)*tenantlimit.ByteWork
		if !t.acceptsBatches {
			pageWork += tenantlimit.FrameWork
		}
		sent.subscription.chargeWork(position.payer, pageWork)
		batchWork += pageWork
	}
	if pageCount := len(builder.pages); pageCount > 0 { // On average, each page pays an equal part.
		t.caller.attributePageWork(builder.pages[rand.IntN(pageCount)].position.payer, tenantlimit.CallWork+batchWork)
	}
}

// batchBuilder converts deliveries to responses, each with consecutive appends of one tenant. It reuses its messages.
type batchBuilder struct {
	metadata     *metadata.State
	maxPageBytes int

	pages     []livePage
	sizeBytes int // An upper bound of their encoding.

	appends     []record.Append
	responses   messageArena[fairlogv1.TailResponse]
	records     messageArena[fairlogv1.Record]
	commitTimes messageArena[timestamppb.Timestamp]
}

var batchBuilderPool = sync.Pool{New: func() any { return new(batchBuilder) }}

type livePage struct {
	subscription *subscription
	position     *tailPosition
	response     *fairlogv1.TailResponse
	sizeBytes    int // An upper bound of the encoding of response.
}

// messageArena has messages whose addresses are stable. A reused one keeps its content.
type messageArena[Message any] struct {
	messages  []*Message
	usedCount int
}

func (a *messageArena[Message]) allocateMessage() *Message {
	if a.usedCount++; a.usedCount > len(a.messages) {
		a.messages = append(a.messages, new(Message))
	}
	return a.messages[a.usedCount-1]
}

// addChunks ends each subscription of which it cannot add every append.
func (b *batchBuilder) addChunks(chunks []*deliveryChunk) {
	for _, chunk := range chunks {
		prefetchDeliveries(chunk.deliveries)
		for index := range chunk.deliveries {
			delivered := &chunk.deliveries[index]
			var err error
			b.appends, err = record.AppendVerified(b.appends[:0], delivered.stored)
			isAdded := err == nil
			for next := 0; next < len(b.appends) && isAdded; next++ {
				isAdded = b.addAppend(delivered.subscription, &b.appends[next], delivered.timeCuts)
			}
			if clear(b.appends); !isAdded {
				delivered.subscription.EndSubscription()
			}
		}
	}
}

// prefetchDeliveries works in passes, so that the cache misses of different deliveries overlap.
func prefetchDeliveries(deliveries []delivery) {
	const envelopeBytes = 128
	for index := range deliveries {
		delivered := &deliveries[index]
		cpucache.PrefetchValue(delivered.subscription)
		cpucache.PrefetchSlice(delivered.stored[:min(len(delivered.stored), envelopeBytes)])
	}
	for index := range deliveries {
		cpucache.PrefetchValue(deliveries[index].subscription.owner.(*tailPosition))
	}
}

// addAppend returns false if stored does not fit, follows an append that was not added, or has outlasted its tenant in the queue.
func (b *batchBuilder) addAppend(source *subscription, stored *record.Append, timeCuts groupstate.TimeCuts) bool {
	position, appendBytes := source.owner.(*tailPosition), estimateEncodedBytes(stored)
	nextOffset, envelopeBytes := position.offset, recordOverheadBytes+len(position.name)
	var target *livePage
	if position.lastPageNumber > 0 {
		target = &b.pages[position.lastPageNumber-1]
		nextOffset = target.response.NextOffset
	}
	if stored.FirstOffset != nextOffset || b.sizeBytes+envelopeBytes+appendBytes > maxEncodedBatchBytes || !position.refreshTenant(b.metadata) {
		return false
	}
	if target == nil || target.sizeBytes+appendBytes > b.maxPageBytes {
		response := b.responses.allocateMessage()
		response.Tenant, response.TenantId, response.LogEpoch, response.Records = position.name, position.tenantID, position.logEpoch, response.Records[:0]
		b.pages, b.sizeBytes = append(b.pages, livePage{source, position, response, envelopeBytes}), b.sizeBytes+envelopeBytes
		target, position.lastPageNumber = &b.pages[len(b.pages)-1], len(b.pages)
	}
	fields := decodeAppendFields(stored, timeCuts, b.commitTimes.allocateMessage())
	for offset, data := range stored.IterateRecords() {
		converted := b.records.allocateMessage()
		fields.fillRecord(converted, offset, data)
		if strings.HasPrefix(converted.Stream, position.streamPrefix) {
			target.response.Records = append(target.response.Records, converted)
		}
	}
	target.response.NextOffset, target.response.EndOffset = stored.GetEndOffset(), stored.GetEndOffset()
	target.sizeBytes += appendBytes
	b.sizeBytes += appendBytes
	return true
}

// encodeMessages returns the pages as one message or as one each, in buffer. Each has the capacity for a trackedMessage.
func (b *batchBuilder) encodeMessages(isBatched bool) (buffer *bufferpool.Buffer, messages [][]byte) {
	responses := b.responses.messages[:len(b.pages)]
	if isBatched {
		responses = []*fairlogv1.TailResponse{{Batch: responses}}
	}
	buffer = bufferpool.Allocate(b.sizeBytes + minTrackedBytes)
	messages = make([][]byte, len(responses))
	end := b.sizeBytes
	for index, response := range slices.Backward(responses) {
		sizeBytes, _ := response.MarshalToSizedBufferVT(buffer.Data[:end]) // No field of the API can fail.
		messages[index], end = buffer.Data[end-sizeBytes:end], end-sizeBytes
	}
	return buffer, messages
}

func (b *batchBuilder) release() {
	for _, built := range b.pages {
		built.position.lastPageNumber = 0
	}
	clear(b.pages)
	b.pages, b.sizeBytes = b.pages[:0], 0
	b.responses.usedCount, b.records.usedCount, b.commitTimes.usedCount = 0, 0, 0
	batchBuilderPool.Put(b)
}
