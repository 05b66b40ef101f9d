package server

import (
	"net/http"
	"testing"
	"time"

	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// readHookEngine lets a test answer reads.
type readHookEngine struct {
	nodeapi.Shard
	takeRead func(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool
}

func (e readHookEngine) Read(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	if !e.takeRead(request, done) {
		e.Shard.Read(request, done)
	}
}

// startFixtureWithReadHook passes each read to takeRead, on the event loop, which reports whether it answers the read.
func startFixtureWithReadHook(
	t *testing.T, takeRead func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool,
) (f *fixture) {
	started := startFixture(t, func(options *Options) {
		options.Shards[0] = readHookEngine{options.Shards[0], func(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
			return takeRead(f, request, done)
		}}
	})
	started.runOnLoop(func() { f = started })
	return started
}

// recreateTenant runs on the event loop, and returns the engine's refusal of the old ID.
func (f *fixture) recreateTenant(name string) *fairlogv1.Failure {
	creation := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: name}}}
	for _, command := range []*metadatapb.Command{
		{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: &fairlogv1.DeleteTenantRequest{Name: name}}},
		{Operation: &metadatapb.Command_CreateTenants{CreateTenants: creation}},
	} {
		f.leader.mock.ProposeMetadata(command, func(*fairlogv1.Failure) {})
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with that tenant_id does not exist")
}

func TestEngineRefusalOfAStaleIDIsNotFinalForAName(t *testing.T) {
	recreationCount := 2
	f := startFixtureWithReadHook(t, func(f *fixture, _ nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if recreationCount--; recreationCount >= 0 {
			done(nodeapi.ReadResult{}, f.recreateTenant("alpha"))
		}
		return recreationCount >= 0
	})
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.cluster.intercept = nil
		failAppend(request, f.recreateTenant("alpha"))
		return true
	})
	f.expectRefusal("append", getError(f.leader.log.Append(f.admin, newAppend("alpha", "key", "a"))), fairlogv1.Reason_UNAVAILABLE)
	f.expectRefusal("read", getError(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"})), fairlogv1.Reason_UNAVAILABLE)

	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "deleted")))
	tail := openTail(f.admin, f.leader.log, "alpha")
	f.waitUntil("the tail has read", func() (hasRead bool) {
		f.runOnLoop(func() { hasRead = recreationCount <= 0 })
		return hasRead
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "new")))
	if response := must(tail.Recv()); len(response.Records) != 1 || string(response.Records[0].Data) != "new" {
		t.Errorf("tail response = %v, expected the new tenant's record", response)
	}
}

func TestEngineRefusalOfAStaleIDIsNotFinalForANameOnAStream(t *testing.T) {
	f := startFixture(t)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		failAppend(request, f.recreateTenant("alpha"))
		return true
	})
	stream := must(f.leader.log.AppendStream(f.admin))
	for _, expected := range []fairlogv1.Reason{fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_TENANT_NOT_FOUND} {
		request := newAppend("alpha", "key", "a")
		if expected == fairlogv1.Reason_TENANT_NOT_FOUND {
			request.TenantId = f.leader.metadata.GetTenantByName("alpha").Id
		}
		must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{request}}))
		f.expectFailure("AppendStream", must(stream.Recv()).Results[0].Failure, fairlogv1.Outcome_NOT_STORED, expected)
	}
	header := &fairlogv1.UploadHeader{Append: newAppend("alpha", "key"), RecordCount: 1, BodyBytes: 1}
	f.expectFailure("Upload", runUploadCall(f.admin, f.leader, header, []byte{0}, 1).Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_UNAVAILABLE)
}

func TestArchivedPositionDoesNotDelayTheRestOfItsTail(t *testing.T) {
	waitingReads := make(chan func(), 1)
	f := startFixtureWithReadHook(t, func(f *fixture, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		switch {
		case request.TenantID != f.leader.metadata.GetTenantByName("alpha").Id:
			return false
		case request.SkipsArchive:
			done(nodeapi.ReadResult{}, nodeapi.ArchiveSkipped)
		default:
			waitingReads <- func() { f.leader.mock.Read(request, done) }
		}
		return true
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "archived")))
	tail := openTail(f.admin, f.leader.log, "alpha", "beta")
	answerRead := <-waitingReads
	must(f.leader.log.Append(f.admin, newAppend("beta", "key", "live")))
	if actual := must(tail.Recv()).Tenant; actual != "beta" {
		t.Errorf("first tenant = %q, expected beta", actual)
	}
	f.runOnLoop(answerRead)
	if response := must(tail.Recv()); len(response.Records) != 1 {
		t.Errorf("second response = %v, expected the archived record", response)
	}
}

func TestTailRetriesARefusalOfTheLeaderItself(t *testing.T) {
	isDamaged := true
	f := startFixtureWithReadHook(t, func(_ *fixture, _ nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if !isDamaged {
			return false
		}
		failure := newUnavailable("the append is damaged")
		isDamaged, failure.LeaderNodeId = false, 1
		done(nodeapi.ReadResult{}, failure)
		return true
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "a")))
	if response := must(openTail(grpcmetadata.AppendToOutgoingContext(f.admin, sdk.NoForwardHeader, "1"), f.leader.log, "alpha").Recv()); len(response.Records) != 1 {
		t.Errorf("response = %v, expected one record", response)
	}
}

func TestForwardedAppendWaitsForALeaderUntilItsDeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runOnLoop(func() { f.cluster.leaderNodeID = 0 })
	const body = `{"idempotencyKey": "key", "records": ["YQ=="]}`
	refused := f.callHTTP(f.follower, f.adminToken, "POST /v1/tenants/alpha/records?timeout=2s", body)
	if refused.statusCode != http.StatusServiceUnavailable || refused.header.Get("Retry-After") == "" {
		t.Errorf("response = %d %s, expected 503 with Retry-After", refused.statusCode, refused.text)
	}
	// The election outlasts one attempt of the forwarding client.
	time.AfterFunc(5500*time.Millisecond, func() { f.loop.Post(func() { f.cluster.leaderNodeID = 1 }) })
	if stored := f.callHTTP(f.follower, f.adminToken, "POST /v1/tenants/alpha/records?timeout=50s", body); stored.statusCode != http.StatusOK {
		t.Errorf("response = %d %s, expected 200", stored.statusCode, stored.text)
	}
}

func TestFirstSentTimeOfAnAppendDefaultsToTheTimeOfItsUUID(t *testing.T) {
	request := newAppend("alpha", "019b76da-a800-7000-8000-000000000000", "a")
	for expected, explicit := range map[int64]*timestamppb.Timestamp{1767225600e9: nil, 5e9: {Seconds: 5}} {
		var converted nodeapi.Append
		request.FirstSentTime = explicit
		if _, failure := convertAppend(request, &converted); failure != nil || converted.FirstSentTime != expected {
			t.Errorf("first sent time = %d, failure = %v, expected %d", converted.FirstSentTime, failure, expected)
		}
	}
}

// trimEngine refuses the trim of a tenant that its metadata lacks, as the real engine does.
type trimEngine struct {
	nodeapi.Shard
	state *metadata.State
}

func (e trimEngine) Trim(request nodeapi.TrimRequest, done func(uint64, *fairlogv1.Failure)) {
	if e.state.GetTenant(request.TenantID) == nil {
		done(0, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with that tenant_id does not exist"))
		return
	}
	e.Shard.Trim(request, done)
}

func TestTrimByNameAtANodeWithStaleMetadataCanBeRepeated(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.Shards[0] = trimEngine{options.Shards[0], options.Metadata} })
	f.runOnLoop(func() { f.cluster.leaderNodeID = 2 })
	request := &fairlogv1.TrimRequest{Tenant: "alpha"}
	must(f.follower.log.Trim(f.admin, request))
	f.runOnLoop(func() { f.recreateTenant("alpha") })
	f.expectRefusal("first trim", getError(f.follower.log.Trim(f.admin, request)), fairlogv1.Reason_UNAVAILABLE)
	must(f.follower.log.Trim(f.admin, request))
}
