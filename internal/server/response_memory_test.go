package server

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const largeFieldBytes = 1 << 20

// encodeLargeFields returns a message for each field that can be large, also in nested messages up to depth.
func encodeLargeFields(descriptor protoreflect.MessageDescriptor, depth int) map[string][]byte {
	messages := map[string][]byte{}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		encodeField := func(value []byte) []byte { return append(appendFieldHeader(nil, field.Number(), len(value)), value...) }
		switch {
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
			messages[field.TextName()] = encodeField(bytes.Repeat([]byte("x"), largeFieldBytes))
		case field.Kind() != protoreflect.MessageKind:
			continue
		case depth > 0:
			for name, nested := range encodeLargeFields(field.Message(), depth-1) {
				messages[field.TextName()+"."+name] = encodeField(nested)
			}
		}
		if field.IsList() {
			for element := range maxPositionsPerTail {
				value := fmt.Appendf(nil, "%080d", element)
				if field.Kind() == protoreflect.MessageKind { // The first field of most messages names a tenant.
					value = append(appendFieldHeader(nil, 1, len(value)), value...)
				}
				messages[field.TextName()+"[]"] = append(messages[field.TextName()+"[]"], encodeField(value)...)
			}
		}
	}
	return messages
}

// encodeValidFields names the tenant "alpha", and gives each oneof a member. A later field of the request overrides them.
func encodeValidFields(descriptor protoreflect.MessageDescriptor) (message []byte) {
	for _, name := range []protoreflect.Name{"tenant", "list_services"} {
		if field := descriptor.Fields().ByName(name); field != nil && field.Kind() == protoreflect.StringKind {
			message = protowire.AppendString(protowire.AppendTag(message, field.Number(), protowire.BytesType), "alpha")
		}
	}
	return message
}

// sendRequest returns once the call has its response headers, or has been reset.
func (c *windowlessClient) sendRequest(method string, message []byte, isLast bool) (streamID uint32) {
	streamID = c.sendHeaders(method)
	for piece := range slices.Chunk(append(encodeMessageHeader(len(message)), message...), pieceBytes) {
		must(0, c.WriteData(streamID, false, piece))
	}
	must(0, c.WriteData(streamID, isLast, nil))
	for {
		if header := must(c.ReadFrame()).Header(); header.StreamID == streamID && header.Type != http2.FrameWindowUpdate {
			return streamID
		}
	}
}

// measureUnreservedBytes returns the live heap, less what the nodes have reserved.
func (f *fixture) measureUnreservedBytes() int {
	runtime.GC() // It moves the buffers of each sync.Pool to its victim cache.
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	sizeBytes := int(statistics.HeapAlloc)
	for _, pool := range f.leader.limiter.DescribePools() {
		if strings.HasSuffix(pool.Name, "_bytes") {
			sizeBytes -= int(pool.Used)
		}
	}
	return sizeBytes
}

// expectReserved fails unless the heap returns to initialBytes plus the reservations, before a stalled call would be reset.
func (f *fixture) expectReserved(description string, initialBytes, maxBytes int) {
	f.Helper()
	for deadline := time.Now().Add(sendTimeout / 2); ; time.Sleep(10 * time.Millisecond) {
		actual := f.measureUnreservedBytes() - initialBytes
		if actual <= maxBytes {
			return
		} else if time.Now().After(deadline) {
			f.Fatalf("%s: %d bytes are live without a reservation, expected at most %d", description, actual, maxBytes)
		}
	}
}

func TestEachMethodReservesWhatItKeepsForAClientThatReadsNothing(t *testing.T) {
	const positionBytes = 512 // tenantlimit.TailPositions counts them.
	f := startFixture(t)
	token := f.createToken("alpha", "admin").Token
	for path := range f.leader.grpcMethods {
		name := protoreflect.FullName(strings.ReplaceAll(path[1:], "/", "."))
		method := must(protoregistry.GlobalFiles.FindDescriptorByName(name)).(protoreflect.MethodDescriptor)
		messages := encodeLargeFields(method.Input(), 2)
		for field, message := range messages {
			c := f.dialWithoutWindow()
			c.token = token
			initialBytes := f.measureUnreservedBytes()
			// An upload answers only when its client continues.
			isLast := !method.IsStreamingClient() || path == fairlogv1.LogService_Upload_FullMethodName
			c.sendRequest(path, append(encodeValidFields(method.Input()), message...), isLast)
			time.Sleep(time.Millisecond) // A stream sends its headers before its first response.
			f.expectReserved(path+" with "+field, initialBytes, largeFieldBytes/2+f.leader.getUsed(tenantlimit.TailPositions)*positionBytes)
			must(0, c.socket.Close())
			f.waitUntilReleased()
		}
		runtime.KeepAlive(messages)
	}
}

func TestUnreadResponsesAreRefusedAtTheLimitOfTheirTenant(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	request := &grpc_reflection_v1.ServerReflectionRequest{
		Host: strings.Repeat("x", largeFieldBytes), MessageRequest: new(grpc_reflection_v1.ServerReflectionRequest_ListServices),
	}
	message, initialBytes := must(proto.Marshal(request)), f.measureUnreservedBytes()
	const callCount = 50
	for range callCount {
		c.sendRequest(grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, message, false)
	}
	f.expectReserved("reflection", initialBytes, callCount*2*callBytes)
	if actual, limit := account.GetHolder(tenantlimit.ResponseBytes).GetUsed(), f.leader.getCapacity(tenantlimit.ResponseBytes)/3; actual == 0 || actual > limit {
		t.Errorf("response_bytes = %d, expected 1 to %d", actual, limit)
	}
	must(0, c.socket.Close())
	f.waitUntilReleased()
}

func TestEachReflectionRequestAndResponseIsCharged(t *testing.T) {
	f := startFixture(t)
	stream := must(grpc_reflection_v1.NewServerReflectionClient(f.connect(f.leader)).ServerReflectionInfo(f.withTenantToken("alpha")))
	account := f.getLeaderAccount("alpha")
	const requestCount = 100
	var expected time.Duration
	for range requestCount {
		must(0, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "fairlog.v1.ClusterService"},
		}))
		expected += tenantlimit.CallWork + time.Duration(proto.Size(must(stream.Recv())))*tenantlimit.ResponseByteWork
	}
	if actual := account.GetTotalWork(); actual < expected {
		t.Errorf("work = %v, expected at least %v", actual, expected)
	}
}

func startFixtureWithReads(t *testing.T, read func(nodeapi.ReadRequest) (nodeapi.ReadResult, *fairlogv1.Failure)) *fixture {
	return startFixtureWithReadHook(t, func(_ *fixture, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		done(read(request))
		return true
	})
}

// newStoredAppend returns an append of one record, whose body is a new buffer of bufferBytes.
func newStoredAppend(offset uint64, dataBytes, bufferBytes int) record.Append {
	body := append(protowire.AppendVarint(make([]byte, 0, bufferBytes), uint64(dataBytes)), make([]byte, dataBytes)...)
	return record.Append{FirstOffset: offset, RecordCount: 1, BodyBytes: uint32(len(body)), Key: []byte("key"), Body: body}
}

func TestUnreadPageDoesNotKeepTheBufferOfItsStorageRead(t *testing.T) {
	const callCount, bufferBytes = 8, 8 << 20
	for _, dataBytes := range []int{minAliasedBytes, 2 * smallResponseBytes, defaultReadBytes * 3 / 4} {
		f := startFixtureWithReads(t, func(nodeapi.ReadRequest) (nodeapi.ReadResult, *fairlogv1.Failure) {
			appends := []record.Append{newStoredAppend(0, dataBytes, bufferBytes), newStoredAppend(1, defaultReadBytes, 0)}
			return nodeapi.ReadResult{Appends: appends, EndOffset: 2, LogEpoch: mockLogEpoch}, nil
		})
		c := f.dialWithoutWindow()
		c.token = f.createToken("alpha", "read").Token
		initialBytes := f.measureUnreservedBytes()
		request := &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}}, HeartbeatIntervalMs: 1000}
		for range callCount {
			c.sendRequest(fairlogv1.LogService_Tail_FullMethodName, must(request.MarshalVT()), true)
		}
		f.waitUntil("each call has read its page", func() bool {
			return f.getLeaderAccount("alpha").GetTotalWork() >= callCount*defaultReadBytes*tenantlimit.ByteWork
		})
		f.expectReserved(fmt.Sprintf("pages of %d bytes", dataBytes), initialBytes, bufferBytes/2)
		must(0, c.socket.Close())
	}
}

func TestStreamReadAboveASmallPageIsReservedBeforeItStarts(t *testing.T) {
	const dataBytes = 1000
	var account atomic.Pointer[tenantlimit.Account]
	var streamVersion, readCount atomic.Uint64
	f := startFixtureWithReads(t, func(request nodeapi.ReadRequest) (nodeapi.ReadResult, *fairlogv1.Failure) {
		readCount.Add(1)
		if reservedBytes := account.Load().GetHolder(tenantlimit.ResponseBytes).GetUsed(); request.MaxBytes > max(smallResponseBytes, reservedBytes) {
			t.Errorf("MaxBytes = %d with a reservation of %d bytes", request.MaxBytes, reservedBytes)
		}
		result := nodeapi.ReadResult{StreamVersion: streamVersion.Load(), FromVersion: 1, LogEpoch: mockLogEpoch}
		for index := range min(result.StreamVersion, uint64(request.MaxBytes/dataBytes)) {
			stored, version := newStoredAppend(index, dataBytes, 0), index+1
			if request.Stream.IsBackward {
				result.FromVersion, version = result.StreamVersion, result.StreamVersion-index
			}
			stored.Headers = record.AppendStreams(nil, []record.StreamRange{{Name: request.Stream.Name, FirstVersion: version}}, []byte{0}, false)
			result.Appends = append(result.Appends, stored)
		}
		return result, nil
	})
	account.Store(f.getLeaderAccount("alpha"))
	for _, isBackward := range []bool{false, true} {
		for recordCount, expectedReadCount := range map[uint64]uint64{0: 1, 20: 1, 500: 2} {
			streamVersion.Store(recordCount)
			readCount.Store(0)
			response := must(f.leader.log.ReadStream(f.admin, &fairlogv1.ReadStreamRequest{Tenant: "alpha", Stream: "account", Backward: isBackward}))
			if len(response.Records) != int(recordCount) || readCount.Load() != expectedReadCount {
				t.Errorf("backward %t: %d records from %d reads, expected %d from %d", isBackward, len(response.Records), readCount.Load(), recordCount, expectedReadCount)
			}
			f.waitUntilReleased()
		}
	}
}

func TestManySmallUnwrittenResultsAreReserved(t *testing.T) {
	f := startFixture(t)
	c, account := f.dialWithoutWindow(), f.getLeaderAccount("alpha")
	streamID, message := c.sendHeaders(fairlogv1.LogService_AppendStream_FullMethodName), must(repeatAppend(newAppend("alpha", "key", "x"), 1).MarshalVT())
	f.waitUntil("the queue of results is reserved", func() bool {
		must(0, c.WriteData(streamID, false, append(encodeMessageHeader(len(message)), message...)))
		return account.GetHolder(tenantlimit.UnreadBytes).GetUsed() >= 2*smallResponseBytes
	})
	must(0, c.socket.Close())
	f.waitUntilReleased()
}
