package move

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const sourceGroupID = leadertest.GroupID + 1

func editCluster(f *leadertest.Fixture, edit func(*metadatapb.Cluster)) {
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Version++
	edit(cluster)
	f.Metadata.Restore(cluster)
}

func startRecovery(f *leadertest.Fixture, groupID uint32) {
	editCluster(f, func(cluster *metadatapb.Cluster) { cluster.Groups[groupID].Recovery = &metadatapb.Recovery{} })
}

// commitMove makes the move of tenant "a" final at formatVersion, and returns the tenant.
func commitMove(f *leadertest.Fixture, formatVersion uint32) *metadatapb.Tenant {
	editCluster(f, func(cluster *metadatapb.Cluster) { cluster.FormatVersion = formatVersion })
	update := &metadatapb.UpdateMove{TargetLogId: f.Metadata.GetTenantByName("a").TargetLogId, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}})
	return f.Metadata.GetTenantByName("a")
}

func TestCommitRedirectsOnlyAtFormatVersion3AndOutsideRecoveries(t *testing.T) {
	for _, test := range []struct {
		formatVersion, recoveringGroupID uint32
		expected                         bool
	}{{3, 0, true}, {2, 0, false}, {3, sourceGroupID, false}, {3, leadertest.GroupID, false}} {
		f, _ := startMoves(t, "a")
		if test.recoveringGroupID != 0 {
			startRecovery(f, test.recoveringGroupID)
		}
		if actual := metadata.IsRedirected(commitMove(f, test.formatVersion)); actual != test.expected {
			t.Errorf("%+v: IsRedirected = %t", test, actual)
		}
	}
}

// Without that commit, another leader with older metadata could still activate the target.
func TestRedirectionEndsOnlyAfterTheTargetHasCommittedTheRecoveryOfItsSource(t *testing.T) {
	f, source := startMoves(t, "a")
	record := commitMove(f, metadata.FormatVersion3)
	startRecovery(f, sourceGroupID)
	recoveryVersion := f.Metadata.GetVersion()
	NewSet(leadertest.GroupID, f.Leadership, f.Loop, f.Metadata, source).StartListed()
	f.Loop.RunUntilIdle()
	if !metadata.IsRedirected(f.Metadata.GetTenant(record.Id)) {
		t.Fatal("the redirection has ended before a commit in the target group")
	}
	f.Commit()
	if isRedirected := metadata.IsRedirected(f.Metadata.GetTenant(record.Id)); isRedirected || f.State.MetadataVersion < recoveryVersion {
		t.Fatalf("IsRedirected = %t and MetadataVersion = %d, expected false and at least %d", isRedirected, f.State.MetadataVersion, recoveryVersion)
	}
}

func TestRedirectedTargetServesAndArchivesFromItsAppliedActivation(t *testing.T) {
	f, _ := startMoves(t, "a")
	record := commitMove(f, metadata.FormatVersion3)
	target := f.Leadership.OpenImport(record)
	f.Commit()
	target.Activate(groupstate.Move, &groupstate.Log{}, func(bool) {})
	if f.Loop.RunUntilIdle(); !target.IsActivated() {
		t.Fatal("the activation has not been proposed")
	}
	for _, isApplied := range []bool{false, true} {
		isArchivable, failure := f.Leadership.IsArchivable(record.TargetLogId), fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "no answer")
		f.Set.Read(nodeapi.ReadRequest{TenantID: record.Id, MaxBytes: 1}, func(_ nodeapi.ReadResult, result *fairlogv1.Failure) { failure = result })
		f.Commit()
		if isArchivable != isApplied || isApplied && failure != nil || !isApplied && failure.GetReason() != fairlogv1.Reason_TENANT_MOVING {
			t.Fatalf("isApplied=%t: IsArchivable = %t, failure of Read = %v", isApplied, isArchivable, failure)
		}
	}
}
