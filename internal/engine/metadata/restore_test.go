package metadata

import (
	"math"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const archivedNextID = 1000

func newArchivedTenant() *metadatapb.Tenant {
	return &metadatapb.Tenant{
		Name: "payments", Weight: 1, KeyRetentionNs: int64(MinKeyRetention),
		Origin: &metadatapb.Origin{
			ArchiveId: "a", TenantId: 500, HashSecret: make([]byte, hashSecretBytes), Log: &metadatapb.LogState{EndOffset: 10, LastTime: 7},
		},
	}
}

func newStartRestore(archived *metadatapb.Tenant, entropy uint64) *metadatapb.Command {
	start := &metadatapb.StartRestore{Tenant: archived, NextId: archivedNextID}
	return &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}, Entropy: entropy}
}

func finishTestRestore(t *testing.T, s *State) *metadatapb.Tenant {
	t.Helper()
	finish := &metadatapb.FinishRestore{TenantId: s.GetTenantByName("payments").Id, EndOffset: 10, LastTime: 7}
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: finish}})
	return s.GetTenantByName("payments")
}

func createWithEntropy(t *testing.T, s *State, name string, entropy uint64) uint64 {
	t.Helper()
	command := newCreate(&tenantRequest{Name: name})
	command.Entropy = entropy
	applyAndReload(t, s, command)
	return s.GetTenantByName(name).Id
}

func TestClustersOfOneSpecAllocateDifferentTenantIDs(t *testing.T) {
	first, second := newTestState(t, 3, 2), newTestState(t, 3, 2)
	firstID := createWithEntropy(t, first, "payments", 1<<20)
	if secondID := createWithEntropy(t, second, "payments", 1<<30); firstID == secondID {
		t.Errorf("both clusters allocated tenant ID %d", firstID)
	}
	if actual, expected := createWithEntropy(t, first, "refunds", 1<<30), firstID+2; actual != expected {
		t.Errorf("second tenant ID = %d, expected %d", actual, expected)
	}
}

func announceLocations(t *testing.T, s *State, locationCount uint64) {
	t.Helper()
	for index := range locationCount {
		request := &metadatapb.StartArchive{
			ArchiveId: "archive", NodeId: 1, ReplacedLocationNonce: index, Location: &metadatapb.ArchiveLocation{Nonce: index + 1},
		}
		applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: request}})
	}
}

func TestNewTenantDoesNotPrecedeTheArchiveLocation(t *testing.T) {
	s := newTestState(t, 3, 2)
	createWithEntropy(t, s, "payments", 1<<20)
	announceLocations(t, s, 3)
	if actual, expected := createWithEntropy(t, s, "refunds", 1<<20), s.GetArchiveLocation().NextId; actual < expected {
		t.Errorf("tenant ID = %d, expected at least the location's next_id of %d", actual, expected)
	}
}

func TestRestoreKeepsTheTenantIDAfterChangesOfTheTargetsArchiveLocation(t *testing.T) {
	s, archived := newTestState(t, 3, 2), newArchivedTenant()
	archived.Origin.TenantId = s.GetNextID()
	announceLocations(t, s, 3)
	applyAndReload(t, s, newStartRestore(archived, 1<<20))
	if actual, expected := s.GetTenantByName("payments").Id, archived.Origin.TenantId; actual != expected {
		t.Errorf("tenant ID = %d, expected %d", actual, expected)
	}
}

func TestFormatVersion2SkipsNoIDs(t *testing.T) {
	s := newTestState(t, 3, 2)
	s.formatVersion.Store(FormatVersion2)
	if expected := s.GetNextID(); createWithEntropy(t, s, "native", 1<<30) != expected {
		t.Errorf("tenant = {%v}, expected ID %d", s.GetTenantByName("native"), expected)
	}
	if applyAndReload(t, s, newStartRestore(newArchivedTenant(), 1<<30)); s.GetNextID() != archivedNextID+2 {
		t.Errorf("next ID = %d, expected %d", s.GetNextID(), archivedNextID+2)
	}
}

func TestRecoverySkipsTheIDsOfALostFirstTenant(t *testing.T) {
	lost, survivor := newTestState(t, 3, 2), newTestState(t, 3, 2)
	createWithEntropy(t, lost, "payments", maxIDSkip-skippedIDCount-1)
	request := &metadatapb.RecoverGroups{
		NodeId: 1, Groups: []*metadatapb.RecoverGroups_LostGroup{{Id: GroupID, MemberReplicas: survivor.GetGroup(GroupID).MemberReplicas}},
	}
	applyAndReload(t, survivor, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
	if survivor.GetNextID() < lost.GetNextID() {
		t.Errorf("next ID = %d, expected at least %d", survivor.GetNextID(), lost.GetNextID())
	}
}

func TestRestoresOfOneArchiveKeepTheTenantIDAndGetDifferentEpochs(t *testing.T) {
	epochs := map[uint64]bool{}
	for index, hasTenant := range []bool{false, false, true, true} {
		s, entropy := newTestState(t, 3, 2), uint64(index+1)<<20
		if hasTenant {
			createWithEntropy(t, s, "native", entropy)
		}
		applyAndReload(t, s, newStartRestore(newArchivedTenant(), entropy))
		restored := finishTestRestore(t, s)
		if restored.Id != restored.Origin.TenantId || epochs[GetLogEpoch(restored)] {
			t.Errorf("tenant = {%v}, expected its archived ID and none of the epochs %v", restored, epochs)
		}
		epochs[GetLogEpoch(restored)] = true
	}
}

func TestRepeatedRestoreRefusesAnotherState(t *testing.T) {
	s := newTestState(t, 3, 2)
	applyAndReload(t, s, newStartRestore(newArchivedTenant(), 1))
	finishTestRestore(t, s)
	applyAndReload(t, s, newUpdate(&fairlogv1.UpdateTenantRequest{Name: "payments", Weight: new(uint32(5))}),
		newStartRestore(newArchivedTenant(), 1))
	for expected, change := range map[string]func(*metadatapb.Tenant){
		"the archive ends at offset 11": func(archived *metadatapb.Tenant) { archived.Origin.Log.EndOffset++ },
		"last trim":                     func(archived *metadatapb.Tenant) { archived.Origin.Log.StartOffset++ },
		"fences":                        func(archived *metadatapb.Tenant) { archived.Origin.Log.LastTime++ },
		"another hold":                  func(archived *metadatapb.Tenant) { archived.Hold = true },
		"that of epoch 600":             func(archived *metadatapb.Tenant) { archived.Epochs = []*metadatapb.LogEpoch{{Id: 600}} },
	} {
		archived := newArchivedTenant()
		change(archived)
		if actual := s.Apply(s.GetVersion()+1, newStartRestore(archived, 1)); !strings.Contains(actual.GetMessage(), expected) {
			t.Errorf("failure = %v, expected %q", actual, expected)
		}
	}
}

func TestRestoreThatHasSkippedObjectsIsNeverCompleted(t *testing.T) {
	s, skipping := newTestState(t, 3, 2), newArchivedTenant()
	skipping.Origin.SkipsObjects = true
	expectRefusal := func(stage string) {
		if actual := s.Apply(s.GetVersion()+1, newStartRestore(newArchivedTenant(), 1)); !strings.Contains(actual.GetMessage(), "--skip-gaps") {
			t.Errorf("failure of a complete restore after the %s one = %v, expected it to name --skip-gaps", stage, actual)
		}
	}
	applyAndReload(t, s, newStartRestore(newArchivedTenant(), 1), newStartRestore(skipping, 1))
	expectRefusal("interrupted")
	finishTestRestore(t, s)
	expectRefusal("finished")
	applyAndReload(t, s, newStartRestore(skipping, 1))
}

func TestResumedRestoreTakesNewSettingsButNoOtherHistory(t *testing.T) {
	s := newTestState(t, 3, 2)
	archived := newArchivedTenant()
	archived.Hold, archived.RetentionBytes, archived.LimitRate = true, 1<<30, 1<<20
	applyAndReload(t, s, newStartRestore(newArchivedTenant(), 1),
		newUpdate(&fairlogv1.UpdateTenantRequest{Name: "payments", Weight: new(uint32(5))}), newStartRestore(archived, 1))
	recovered := archived.CloneVT()
	recovered.Epochs = []*metadatapb.LogEpoch{{Id: 600}}
	if s.Apply(s.GetVersion()+1, newStartRestore(recovered, 1)) == nil {
		t.Error("a restore with other epochs was resumed")
	}
	if actual := finishTestRestore(t, s); !actual.Hold || actual.RetentionBytes != 1<<30 || actual.LimitRate != 1<<20 || actual.Weight != 5 {
		t.Errorf("tenant = {%v}, expected the settings of {%v} and weight 5", actual, archived)
	}
	applyAndReload(t, s, newStartRestore(archived, 1))
}

func TestRestoreKeepsTheSuspensionOfKeys(t *testing.T) {
	s := newTestState(t, 3, 2)
	s.tokenSuspension.Store(&metadatapb.TokenSuspension{IssuedBefore: 1, KeyIds: []uint64{7}})
	state := &metadatapb.RestoreClusterState{ArchiveId: "0123456789abcdef", TokenSuspension: &metadatapb.TokenSuspension{IssuedBefore: 2}}
	applyCommands(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RestoreClusterState{RestoreClusterState: state}})
	if _, actual := s.GetKeyRestrictions(); actual.IssuedBefore != 2 || len(actual.KeyIds) != 1 {
		t.Errorf("token_suspension = %v, expected issued_before 2 and key 7", actual)
	}
}

func TestRestoreKeepsRevocationsAndDeletedNames(t *testing.T) {
	s := newTestState(t, 3, 2)
	archived := newArchivedTenant()
	archived.AmbiguousEndOffset = 5
	s.raiseDeletedEndOffset("both", 9)
	source := &metadatapb.Cluster{
		DeletedNames: []*metadatapb.DeletedName{
			{NameHash: xxhash.Sum64String("deleted"), EndOffset: 3}, {NameHash: xxhash.Sum64String("both") - 1, HashSpan: 2, EndOffset: 4},
		},
		Tombstones: []*metadatapb.Tombstone{{Name: "unconfirmed"}},
	}
	state := &metadatapb.RestoreClusterState{RevokedTokenIds: []string{"leaked"}, DeletedNames: ListDeletedNames(source)}
	command := &metadatapb.Command{Operation: &metadatapb.Command_RestoreClusterState{RestoreClusterState: state}}
	applyAndReload(t, s, command, command, newStartRestore(archived, 1))
	for name, expected := range map[string]uint64{"payments": 5, "deleted": 3, "both": 9, "unconfirmed": math.MaxUint64, "new": 0} {
		if name != "payments" {
			createWithEntropy(t, s, name, 1)
		}
		if actual := s.GetTenantByName(name).AmbiguousEndOffset; actual != expected {
			t.Errorf("ambiguous_end_offset of %q = %d, expected %d", name, actual, expected)
		}
	}
	if !s.IsTokenRevoked("leaked") {
		t.Error("the archive's revoked token is valid")
	}
}
