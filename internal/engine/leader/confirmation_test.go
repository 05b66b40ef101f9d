package leader_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage"
)

func updateTenant(f *leadertest.Fixture, request *fairlogv1.UpdateTenantRequest) {
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: request}})
}

// A successor may have deleted the tenant, stored the key or freed space, so each answer needs a read round.
func TestReplacedLeaderGivesNoFinalAnswerFromItsOwnState(t *testing.T) {
	submissions := map[string]func(f *leadertest.Fixture) *attempt{
		"duplicate": func(f *leadertest.Fixture) *attempt { return submitAppend(f, "a", "stored") },
		"KEY_CONFLICT": func(f *leadertest.Fixture) *attempt {
			return submitAppend(f, "a", "stored", func(request *nodeapi.Append) { request.Digest++ })
		},
		"QUOTA_EXCEEDED": func(f *leadertest.Fixture) *attempt {
			updateTenant(f, &fairlogv1.UpdateTenantRequest{Name: "a", StorageQuota: new(uint64(1))})
			return submitAppend(f, "a", "new")
		},
		"DISK_FULL": func(f *leadertest.Fixture) *attempt {
			f.Leadership.SetSpaceLevel(storage.SpaceFull)
			return submitAppend(f, "a", "new")
		},
	}
	for confirmedOutcome, submit := range submissions {
		t.Run(confirmedOutcome, func(t *testing.T) {
			f := leadertest.New(t, "a")
			submitAppend(f, "a", "stored")
			f.Commit()
			confirmed := submit(f)
			f.Commit()
			expectOutcome(t, confirmedOutcome, confirmed)
			unconfirmed := submit(f)
			f.Loop.RunUntilIdle()
			f.Leadership.End(0)
			expectOutcome(t, "NOT_LEADER", unconfirmed)
		})
	}
}

func TestReplacedLeaderDoesNotResolveAKeyAsStored(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "stored")
	f.Commit()
	var actual *fairlogv1.Failure
	query := nodeapi.KeyQuery{TenantID: f.Metadata.GetTenantByName("a").Id, Key: []byte("stored"), Resolve: true}
	f.Set.QueryKey(query, func(_ *fairlogv1.KeyResponse, failure *fairlogv1.Failure) { actual = failure })
	f.Loop.RunUntilIdle()
	f.Leadership.End(0)
	if actual.GetReason() != fairlogv1.Reason_NOT_LEADER {
		t.Fatalf("failure = %v, expected NOT_LEADER", actual)
	}
}

func TestQuotaCountsTheKeyHeadersAndEnvelope(t *testing.T) {
	const quotaBytes = 1000
	f := leadertest.New(t, "a")
	updateTenant(f, &fairlogv1.UpdateTenantRequest{Name: "a", StorageQuota: new(uint64(quotaBytes))})
	withHeaders := submitAppend(f, "a", "key", func(request *nodeapi.Append) { request.Headers = bytes.Repeat([]byte{0}, quotaBytes) })
	var attempts []*attempt
	for index := range 100 {
		attempts = append(attempts, submitAppend(f, "a", strconv.Itoa(index)))
	}
	f.Commit()
	expectOutcome(t, "QUOTA_EXCEEDED", withHeaders)
	storedBytes, storedCount := f.State.Logs[f.Metadata.GetTenantByName("a").LogId].EndByte, countOutcomes(attempts...)["stored"]
	if storedBytes > quotaBytes || storedBytes+2*storedBytes/uint64(storedCount) < quotaBytes {
		t.Fatalf("%d appends have %d bytes, expected the most that fit into %d", storedCount, storedBytes, quotaBytes)
	}
}

func TestReadSinceReturnsNoAppendThatIsAppliedDuringItsSearch(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "first")
	f.Commit()
	var actual *nodeapi.ReadResult
	request := nodeapi.ReadRequest{
		TenantID: f.Metadata.GetTenantByName("a").Id, MaxBytes: 1 << 20,
		SinceTime: f.State.LastTime + int64(time.Hour),
	}
	f.Set.Read(request, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
		if actual = &result; failure != nil {
			t.Error(failure)
		}
	})
	submitAppend(f, "a", "second")
	f.Loop.RunUntilIdle()
	f.ConfirmReadRounds() // Starts the search, whose result arrives after the second append has been applied.
	f.ApplyProposals()
	f.Commit()
	if actual == nil || len(actual.Appends) > 0 || actual.Offset != actual.EndOffset {
		t.Fatalf("page = %+v, expected an empty one at the end offset", actual)
	}
}

func TestReadSinceSkipsNoRecordAboveItsStartOffset(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "key")
	f.Commit()
	tenantID := f.Metadata.GetTenantByName("a").Id
	f.Set.Trim(nodeapi.TrimRequest{TenantID: tenantID, Offset: 1}, func(uint64, *fairlogv1.Failure) {})
	f.Loop.RunUntilIdle()
	f.ConfirmReadRounds()
	var actual *nodeapi.ReadResult
	f.Set.Read(nodeapi.ReadRequest{TenantID: tenantID, MaxBytes: 1 << 20, SinceTime: 1},
		func(result nodeapi.ReadResult, _ *fairlogv1.Failure) { actual = &result })
	f.Loop.RunUntilIdle()
	f.ConfirmReadRounds() // Starts the search, whose result arrives after the trim has been applied.
	f.ApplyProposals()
	f.Commit()
	if actual == nil || actual.Offset != actual.StartOffset {
		t.Fatalf("page = %+v, expected one at its start offset", actual)
	}
}

func TestHoldStopsATrimThatStartedBeforeIt(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "key")
	f.Commit()
	tenant := f.Metadata.GetTenantByName("a")
	var actual *fairlogv1.Failure
	f.Set.Trim(nodeapi.TrimRequest{TenantID: tenant.Id, Offset: 1}, func(_ uint64, failure *fairlogv1.Failure) { actual = failure })
	updateTenant(f, &fairlogv1.UpdateTenantRequest{Name: "a", Hold: new(true)})
	f.Commit()
	if startOffset := f.State.Logs[tenant.LogId].Start.Offset; actual.GetReason() != fairlogv1.Reason_FAILED_PRECONDITION || startOffset != 0 {
		t.Fatalf("failure = %v and start offset = %d, expected FAILED_PRECONDITION and 0", actual, startOffset)
	}
}
