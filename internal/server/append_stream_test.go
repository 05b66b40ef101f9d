package server

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestBadAppendFailsAlone(t *testing.T) {
	f := startFixture(t)
	change := func(edit func(*fairlogv1.AppendRequest)) *fairlogv1.AppendRequest {
		request := newAppend("alpha", "bad", "x")
		edit(request)
		return request
	}
	const invalid, tooLarge = fairlogv1.Reason_INVALID_ARGUMENT, fairlogv1.Reason_TOO_LARGE
	cases := map[*fairlogv1.AppendRequest]fairlogv1.Reason{
		newAppend("alpha", "", "x"):                                                                                invalid,
		newAppend("alpha", strings.Repeat("k", 256), "x"):                                                          invalid,
		newAppend("alpha", "bad"):                                                                                  invalid,
		newAppend("", "bad", "x"):                                                                                  invalid,
		newAppend("missing", "bad", "x"):                                                                           fairlogv1.Reason_TENANT_NOT_FOUND,
		newAppend("alpha", "bad", strings.Repeat("x", fairlogv1.MaxPointCost)):                                     tooLarge,
		newAppend("alpha", "bad", make([]string, fairlogv1.MaxRecordCount+1)...):                                   tooLarge,
		change(func(r *fairlogv1.AppendRequest) { r.AfterKey = "bad" }):                                            invalid,
		change(func(r *fairlogv1.AppendRequest) { r.BinaryIdempotencyKey = []byte{1} }):                            invalid,
		change(func(r *fairlogv1.AppendRequest) { r.FirstSentTime = &timestamppb.Timestamp{Seconds: 1 << 40} }):    invalid,
		change(func(r *fairlogv1.AppendRequest) { r.Headers = map[string]string{"h": strings.Repeat("v", 4096)} }): tooLarge,
	}
	var appends []*fairlogv1.AppendRequest
	for request := range cases {
		appends = append(appends, request, newAppend("alpha", fmt.Sprint(len(appends)), "good"))
	}
	for index, result := range sendBatch(must(f.leader.log.AppendStream(f.admin)), appends...) {
		if expected, isBad := cases[appends[index]]; isBad {
			f.expectFailure(fmt.Sprintf("%.100v", appends[index]), result.Failure, fairlogv1.Outcome_NOT_STORED, expected)
		} else if result.RecordCount != 1 || result.FirstOffset != uint64(index/2) {
			t.Errorf("result %d = %v, expected offset %d", index, result, index/2)
		}
	}
}

func TestSuccessorOfAnInvalidAppendIsRefusedAlthoughItsKeyIsStored(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.admin))
	successor, invalidSuccessor := newAppend("alpha", "second", "x"), newAppend("alpha", "third", "x")
	successor.AfterKey, successor.AfterRequestId, invalidSuccessor.AfterRequestId = "first", 1, 1
	results := sendBatch(stream, newAppend("alpha", "first", "x"), newAppend("alpha", "first"), successor, invalidSuccessor)
	f.expectFailure("successor", results[2].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_PREDECESSOR_MISSING)
	f.expectFailure("no after_key", results[3].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_INVALID_ARGUMENT)
}

func TestStreamPassesEveryField(t *testing.T) {
	f := startFixture(t)
	received := make(chan string, 2)
	f.setIntercept(func(_ uint32, a *nodeapi.Append) bool {
		received <- fmt.Sprintf("%q %q %v %v %d %d %v %q",
			a.Key, a.AfterKey, a.Records, a.HasExpectedOffset, a.FenceToken, a.FirstSentTime, a.Timeout, a.Headers)
		return false
	})
	sendBatch(must(f.leader.log.AppendStream(f.admin)), &fairlogv1.AppendRequest{
		Tenant: "alpha", BinaryIdempotencyKey: []byte{0xff}, AfterKey: "before", Records: [][]byte{{1}, {}}, ExpectedOffset: proto.Uint64(0),
		FenceToken: 9, FirstSentTime: timestamppb.New(time.Unix(5, 6)), TimeoutMs: 70, Headers: map[string]string{"a": "b"},
	}, newAppend("alpha", "plain", "x"))
	for _, expected := range []string{`"\xff" "before" [[1] []] true 9 5000000006 70ms "\x01a\x01b"`, `"plain" "" [[120]] false 0 0 0s ""`} {
		if actual := <-received; actual != expected {
			t.Errorf("submitted append = %s, expected %s", actual, expected)
		}
	}
}

func TestUnknownTenantIsLookedUpAndKeepsOrder(t *testing.T) {
	f := startFixture(t)
	f.createTenant(f.follower, "late") // The leader's metadata does not have it yet.
	stream := must(f.leader.log.AppendStream(f.admin))
	const appendCount = 500
	for index := range uint64(appendCount) {
		request := newAppend("late", fmt.Sprint(index), "x")
		request.RequestId = index
		must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{request}}))
	}
	for count := 0; count < appendCount; {
		for _, result := range must(stream.Recv()).Results {
			if count++; result.Failure != nil || result.FirstOffset != result.RequestId {
				t.Fatalf("result = %v, expected the offset to equal the request ID", result)
			}
		}
	}
	f.runOnLoop(func() { f.leader.mock.syncFailure = newTimeoutUnknown() })
	results := sendBatch(stream, newAppend("missing", "key", "x"), newAppend("alpha", "key", "x"))
	f.expectFailure("without a metadata quorum", results[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_UNAVAILABLE)
	if results[1].Failure != nil {
		t.Errorf("append to a known tenant without a metadata quorum = %v", results[1])
	}
}

func TestShutdownAndHalfCloseAnswerAppendsInFlight(t *testing.T) {
	f := startFixture(t)
	held := make(chan *nodeapi.Append, 2)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		held <- request
		return true
	})
	open, halfClosed := must(f.leader.log.AppendStream(f.admin)), must(f.leader.log.AppendStream(f.admin))
	for _, stream := range []fairlogv1.LogService_AppendStreamClient{open, halfClosed} {
		must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{newAppend("alpha", "key", "x")}}))
	}
	must(0, halfClosed.CloseSend())
	requests := []*nodeapi.Append{<-held, <-held}
	stopped := make(chan struct{})
	go func() {
		f.leader.Shutdown(f.admin)
		close(stopped)
	}()
	<-f.leader.stopping.Done()
	f.runOnLoop(func() {
		for _, request := range requests {
			request.Sink.CompleteAppend(request, nodeapi.AppendResult{RecordCount: 1})
		}
	})
	for _, stream := range []fairlogv1.LogService_AppendStreamClient{open, halfClosed} {
		if results := must(stream.Recv()).Results; len(results) != 1 || results[0].RecordCount != 1 {
			t.Errorf("results = %v, expected one stored append", results)
		}
	}
	f.expectRefusal("end of the open stream", getError(open.Recv()), fairlogv1.Reason_UNAVAILABLE)
	if _, err := halfClosed.Recv(); !errors.Is(err, io.EOF) {
		f.expectRefusal("end of the half-closed stream", err, fairlogv1.Reason_UNAVAILABLE)
	}
	<-stopped
}

func FuzzSplitBatch(f *testing.F) {
	f.Add(must(proto.Marshal(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{newAppend("a", "k", "x", ""), {RequestId: 3, Headers: map[string]string{"a": "b"}}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		appends, rest, ok := splitBatch(nil, data)
		for _, encoded := range appends {
			if request := new(fairlogv1.AppendRequest); decodeAppend(encoded.data, encoded.appendSummary, request) == nil {
				_, _ = convertAppend(request, new(nodeapi.Append))
			}
		}
		expected := new(fairlogv1.AppendBatch)
		if !ok || len(rest) > 0 || proto.Unmarshal(data, expected) != nil {
			return
		}
		if len(appends) != len(expected.Appends) {
			t.Fatalf("append count = %d, expected %d", len(appends), len(expected.Appends))
		}
		for index, request := range expected.Appends {
			if actual := appends[index]; actual.requestID != request.RequestId || string(actual.tenantName) != request.Tenant ||
				actual.tenantID != request.TenantId || actual.recordCount < len(request.Records) {
				t.Fatalf("summary = %+v for %v", actual.appendSummary, request)
			}
		}
	})
}

// BenchmarkSubmitBatch measures one 1 KB append from its received bytes to its queued result.
func BenchmarkSubmitBatch(b *testing.B) {
	f := startFixture(b)
	var completedCount atomic.Int64
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		request.Sink.CompleteAppend(request, nodeapi.AppendResult{RecordCount: 1})
		completedCount.Add(1)
		return true
	})
	batch := new(fairlogv1.AppendBatch)
	for index := range 64 {
		request := newAppend("alpha", fmt.Sprintf("%036d", index), strings.Repeat("x", 1000))
		request.FirstSentTime = timestamppb.Now()
		batch.Appends = append(batch.Appends, request)
	}
	data := must(batch.MarshalVT())
	stream := f.leader.newAppendStream(&caller{Claims: must(f.leader.verifier.Verify(f.adminToken)), account: f.leader.limiter.GetAccount(0)})
	stream.closed = true
	reader := newBatchReader(f.admin, stream)
	message := reader.pinMessage(len(data))
	b.ReportAllocs()
	for b.Loop() {
		must(reader.submitFields(data, message))
	}
	f.runOnLoop(func() {})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(completedCount.Load()), "ns/append")
}
