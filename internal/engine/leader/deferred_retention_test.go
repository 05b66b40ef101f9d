package leader_test

import (
	"fmt"
	"math"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage"
)

const restoredName = "restored"

// restoreEmptyTenant restores a tenant whose retention_bytes is a third of its storage_quota.
func restoreEmptyTenant(f *leadertest.Fixture) {
	start := &metadatapb.StartRestore{NextId: 1000, Tenant: &metadatapb.Tenant{
		Name: restoredName, Weight: 1, KeyRetentionNs: int64(metadata.MinKeyRetention), RetentionBytes: 200, StorageQuota: 600,
		Origin: &metadatapb.Origin{ArchiveId: "source", TenantId: 500, HashSecret: make([]byte, 16)},
	}}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}})
	finish := &metadatapb.FinishRestore{TenantId: f.Metadata.GetTenantByName(restoredName).Id}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: finish}})
}

func acceptEarlierTokens(f *leadertest.Fixture) {
	request := &fairlogv1.UpdateClusterRequest{AcceptEarlierTokens: true}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}})
}

// runRetention returns the restored tenant's start offset after one pass.
func runRetention(f *leadertest.Fixture) uint64 {
	f.Leadership.MaintainLogs(f.Leadership.ListLogIDs(), math.MaxUint64)
	f.Commit()
	return f.State.Logs[f.Metadata.GetTenantByName(restoredName).LogId].Start.Offset
}

// appendBeyondQuota requires that the restored tenant stores several times its storage_quota without a trim.
func appendBeyondQuota(t *testing.T, f *leadertest.Fixture) {
	t.Helper()
	for index := range 60 {
		a := submitAppend(f, restoredName, fmt.Sprint("key-", index))
		f.Commit()
		if startOffset := runRetention(f); a.describeOutcome() != "stored" || startOffset != 0 {
			t.Fatalf("append %d: outcome = %s and start offset = %d, expected stored and 0", index, a.describeOutcome(), startOffset)
		}
	}
}

func TestRetentionOfARestoredTenantWaitsForTheOperatorWithoutFillingItsQuota(t *testing.T) {
	f := leadertest.New(t)
	restoreEmptyTenant(f)
	appendBeyondQuota(t, f)
	if acceptEarlierTokens(f); runRetention(f) == 0 {
		t.Error("start offset = 0 after the acceptance, expected a trim")
	}
}

func TestAcceptanceUnderTheSameKeyDoesNotCoverATenantThatIsRestoredLater(t *testing.T) {
	f := leadertest.New(t)
	state := &metadatapb.RestoreClusterState{ArchiveId: "source", TokenSuspension: &metadatapb.TokenSuspension{IssuedBefore: 1}}
	command := &metadatapb.Command{Operation: &metadatapb.Command_RestoreClusterState{RestoreClusterState: state}}
	f.ChangeMetadata(command)
	acceptEarlierTokens(f)
	f.ChangeMetadata(command)
	restoreEmptyTenant(f)
	appendBeyondQuota(t, f)
}

func TestQuotaCountsTheUnexpiredRecordsOfARestoredTenant(t *testing.T) {
	f := leadertest.New(t)
	restoreEmptyTenant(f)
	appendBeyondQuota(t, f)
	updateTenant(f, &fairlogv1.UpdateTenantRequest{Name: restoredName, RetentionBytes: new(uint64(700))})
	for _, expected := range []fairlogv1.Reason{fairlogv1.Reason_THROTTLED, fairlogv1.Reason_QUOTA_EXCEEDED} {
		a := submitAppend(f, restoredName, expected.String())
		if f.Commit(); a.describeOutcome() != expected.String() {
			t.Errorf("outcome = %s, expected %v", a.describeOutcome(), expected)
		}
		runRetention(f)
	}
}

func TestRetentionOfARestoredTenantWaitsWhileSpaceIsLow(t *testing.T) {
	f := leadertest.New(t)
	restoreEmptyTenant(f)
	appendBeyondQuota(t, f)
	f.Leadership.SetSpaceLevel(storage.SpaceLow)
	if startOffset := runRetention(f); startOffset != 0 {
		t.Errorf("start offset = %d, expected 0", startOffset)
	}
}
