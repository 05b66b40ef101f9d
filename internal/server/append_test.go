package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func makeRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	must(rand.Read(data))
	return data
}

func TestUnaryAppendOfEachClassDirectAndForwarded(t *testing.T) {
	f := startFixture(t)
	for _, node := range []*testNode{f.leader, f.follower} {
		for _, sizeBytes := range []int{0, 1000, 100 << 10, fairlogv1.MaxPayloadBytes} {
			request := &fairlogv1.AppendRequest{Tenant: "alpha", BinaryIdempotencyKey: append(makeRandomBytes(8), 0xff), Records: [][]byte{makeRandomBytes(sizeBytes), {}}}
			stored := must(node.log.Append(f.admin, request))
			records := must(node.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha", Offset: stored.FirstOffset})).Records
			if len(records) != 2 || !bytes.Equal(records[0].Data, request.Records[0]) || !bytes.Equal(records[1].BinaryIdempotencyKey, request.BinaryIdempotencyKey) {
				t.Errorf("the read of an append of %d bytes differs from it", sizeBytes)
			}
			if repeated := must(node.log.Append(f.admin, request)); !repeated.Duplicate || repeated.FirstOffset != stored.FirstOffset {
				t.Errorf("retry = %v, expected a duplicate of %v", repeated, stored)
			}
		}
	}
	for _, sizeBytes := range []int{fairlogv1.MaxPayloadBytes + 1, 2 * fairlogv1.MaxPayloadBytes} {
		f.expectRefusal("oversized append", getError(f.leader.log.Append(f.admin, newAppend("alpha", "key", strings.Repeat("x", sizeBytes)))), fairlogv1.Reason_TOO_LARGE)
	}
	noForward := grpcmetadata.AppendToOutgoingContext(f.admin, client.NoForwardHeader, "1")
	f.expectRefusal("without forwarding", getError(f.follower.log.Append(noForward, newAppend("alpha", "key", "x"))), fairlogv1.Reason_NOT_LEADER)
	f.waitUntilReleased()
}

func TestRefusalAfterUnknownAttemptStaysUnknown(t *testing.T) {
	f := startFixture(t)
	f.setIntercept(func(nodeID uint32, request *nodeapi.Append) bool {
		if nodeID == 2 {
			failAppend(request, fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "deposed"))
		} else {
			failAppend(request, newThrottled("over its share"))
		}
		return true
	})
	_, err := f.follower.log.Append(f.admin, newAppend("alpha", "key", "x"))
	f.expectFailure("forwarded retry", client.GetFailure(err), fairlogv1.Outcome_UNKNOWN, fairlogv1.Reason_LEADERSHIP_LOST)
	f.expectRefusal("forwarded first attempt", getError(f.nodes[2].log.Append(f.admin, newAppend("alpha", "key", "x"))), fairlogv1.Reason_THROTTLED)
}

func TestRefusalAfterUnknownFenceStaysUnknown(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() {
		f.follower.mock.keyFailure = fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "deposed")
		f.leader.mock.keyFailure = newThrottled("over its rate of fences")
	})
	_, err := f.follower.log.ResolveKey(f.admin, &fairlogv1.KeyRequest{Tenant: "alpha", IdempotencyKey: "key"})
	f.expectFailure("forwarded ResolveKey", client.GetFailure(err), fairlogv1.Outcome_UNKNOWN, fairlogv1.Reason_LEADERSHIP_LOST)
}

func TestWaitingImportsDelayNeitherPointAppendsNorOtherTenants(t *testing.T) {
	f := startFixture(t)
	alphaID := f.leader.metadata.GetTenantByName("alpha").Id
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		isHeld := request.TenantID == alphaID && request.Records == nil
		if isHeld {
			f.leader.mock.uploads[request] = nil
		}
		return isHeld
	})
	ctx, cancel := context.WithCancel(f.admin)
	defer cancel()
	payload := strings.Repeat("x", 12<<20)
	for index := range 4 {
		go func() { _, _ = f.leader.log.Append(ctx, newAppend("alpha", fmt.Sprint(index), payload)) }()
	}
	f.waitUntil("three imports wait for memory", func() bool { return f.leader.getUsed(tenantlimit.UnreadBytes) == 3*streamWindowBytes })
	must(f.leader.log.Append(f.admin, newAppend("alpha", "point", "x")))
	must(f.leader.log.Append(f.admin, newAppend("beta", "import", payload)))
	cancel()
	f.waitUntilReleased()
}

func TestUploadIsVerifiedBeforeItsLastChunk(t *testing.T) {
	f := startFixture(t)
	valid := record.EncodeBody(nil, [][]byte{makeRandomBytes(150_000), {}, {1}})
	newHeader := func(body []byte, recordCount uint32) *fairlogv1.UploadHeader {
		return &fairlogv1.UploadHeader{Append: newAppend("alpha", "key"), RecordCount: recordCount, BodyBytes: uint32(len(body)), Digest: xxhash.Sum64(body)}
	}
	flipped := slices.Clone(valid)
	flipped[100] ^= 1
	truncated, padded := valid[:len(valid)-1], []byte{0x81, 0, 1}
	for _, test := range []struct {
		expected string
		header   *fairlogv1.UploadHeader
		body     []byte
	}{
		{"XXH64", newHeader(valid, 3), flipped},
		{"more records", newHeader(valid, 2), valid},
		{"has 3 records", newHeader(valid, 4), valid},
		{"inside a record", newHeader(truncated, 3), truncated},
		{"minimal varint", newHeader(padded, 1), padded},
		{"ended before", newHeader(valid, 3), truncated},
		{"too few", newHeader(padded, 4), padded},
		{"header.append", nil, nil},
	} {
		failure := runUploadCall(f.admin, f.leader, test.header, test.body, fairlogv1.MaxChunkBytes).Failure
		if f.expectFailure(test.expected, failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_INVALID_ARGUMENT); !strings.Contains(failure.GetMessage(), test.expected) {
			t.Errorf("message = %q, expected it to contain %q", failure.GetMessage(), test.expected)
		}
	}
	f.runOnLoop(func() { f.leader.mock.chunkSizes = nil })
	if result := runUploadCall(f.admin, f.leader, newHeader(valid, 3), valid, 999); result.RecordCount != 3 || result.FirstOffset != 0 || result.Duplicate {
		t.Errorf("valid upload = %v, expected 3 new records at offset 0", result)
	}
	f.runOnLoop(func() {
		if actual, expected := f.leader.mock.chunkSizes, []int{65536, 65536, len(valid) - 2*65536}; !slices.Equal(actual, expected) || len(f.leader.mock.uploads) > 0 {
			t.Errorf("chunk sizes = %v, expected %v; open uploads = %d", actual, expected, len(f.leader.mock.uploads))
		}
	})
}

func TestUploadBeyondGrantIsRefused(t *testing.T) {
	f := startFixture(t)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.leader.mock.uploads[request] = nil
		return true
	})
	stream := must(f.leader.log.Upload(f.admin))
	must(0, stream.Send(&fairlogv1.UploadRequest{Header: &fairlogv1.UploadHeader{Append: newAppend("alpha", "key"), RecordCount: 1, BodyBytes: 1}}))
	must(0, stream.Send(&fairlogv1.UploadRequest{Chunk: []byte{0}}))
	if failure := must(stream.Recv()).Result.GetFailure(); !strings.Contains(failure.GetMessage(), "granted_bytes") {
		t.Errorf("failure = %v, expected one that names granted_bytes", failure)
	}
}

func FuzzBodyVerifier(f *testing.F) {
	f.Add(record.EncodeBody(nil, [][]byte{make([]byte, 300), {}}), uint8(7))
	f.Add([]byte{0x80, 0}, uint8(0))
	f.Fuzz(func(t *testing.T, body []byte, chunkBytes uint8) {
		var records [][]byte
		for reader := codec.NewReader(body); reader.Len() > 0 && reader.Err() == nil; {
			records = append(records, reader.ReadBytes())
		}
		verifier := newBodyVerifier(uint32(len(records)), uint32(len(body)), xxhash.Sum64(body))
		var failure *fairlogv1.Failure
		for chunk := range slices.Chunk(body, int(chunkBytes)+1) {
			if failure = verifier.addChunk(chunk); failure != nil {
				break
			}
		}
		if isCanonical := bytes.Equal(record.EncodeBody(nil, records), body); isCanonical != (failure == nil) {
			t.Fatalf("failure = %v for a body with isCanonical = %v", failure, isCanonical)
		}
	})
}
