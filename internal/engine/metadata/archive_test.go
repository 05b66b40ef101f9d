package metadata

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// applyAndReload applies commands, each to a state that was decoded from a snapshot.
func applyAndReload(t *testing.T, s *State, commands ...*metadatapb.Command) {
	t.Helper()
	for _, command := range commands {
		s.Restore(s.Snapshot().CloneVT())
		if failure := s.Apply(s.GetVersion()+1, command); failure != nil {
			t.Fatalf("%v: %v", command, failure)
		}
	}
}

func TestRestoredTenantKeepsAnIDThatNoTenantHasHad(t *testing.T) {
	const nextID = 1000
	s := newTestState(t, 3, 2)
	applyAndReload(t, s, newCreate(&tenantRequest{Name: "native"}))
	nativeID := s.GetTenantByName("native").Id
	applyAndReload(t, s, newDelete("native"))
	for _, test := range []struct {
		archiveID string
		tenantID  uint64
		keepsID   bool
	}{{"a", 500, true}, {"a", 500, false}, {"a", 1, true}, {"a", nativeID, false}, {"b", 502, false}} {
		origin := &metadatapb.Origin{ArchiveId: test.archiveID, TenantId: test.tenantID, HashSecret: make([]byte, hashSecretBytes)}
		start := &metadatapb.StartRestore{Tenant: &metadatapb.Tenant{Name: "restored", Origin: origin}, NextId: nextID}
		command := &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}}
		applyAndReload(t, s, command, command)
		if actual := s.GetTenantByName("restored").Id; test.keepsID && actual != test.tenantID || !test.keepsID && actual < nextID {
			t.Errorf("tenant ID = %d for %+v", actual, test)
		}
		deleted := s.GetTenantByName("restored")
		applyAndReload(t, s, newDelete("restored"))
		s.completeDeletions(&metadatapb.CompleteDeletions{TenantIds: []uint64{deleted.Id}, EndOffsets: []uint64{0}})
	}
}

func TestErasureEndsWithTheLastNodeAndTheArchive(t *testing.T) {
	s := newTestState(t, 4, 2)
	start := &metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: &metadatapb.StartArchive{ArchiveId: "a"}}}
	applyAndReload(t, s, start, newCreate(&tenantRequest{Name: "payments"}), newDelete("payments"))
	version := s.GetVersion()
	for _, step := range []struct {
		command          *metadatapb.Command
		pendingNodeIDs   []uint32
		isArchivePending bool
		isErased         bool
	}{
		{NewErasureConfirmation(3, version, 1), []uint32{1, 2, 4}, true, false},
		{NewErasureConfirmation(2, version-1, 1), []uint32{1, 2, 4}, true, false},
		{NewErasureConfirmation(2, version, 1), []uint32{1, 4}, true, false},
		{NewErasureConfirmation(2, version-1, 1), []uint32{1, 4}, true, false},
		{NewErasureConfirmation(4, version, 1), []uint32{1}, true, false},
		{NewErasureConfirmation(ArchiveNodeID, version, 1), []uint32{1}, false, false},
		{newRemove(1), nil, false, false},
		{NewErasureConfirmation(2, 0, 1), nil, false, true},
	} {
		if s.HasUnrecordedErasure() != step.isErased {
			t.Errorf("HasUnrecordedErasure before {%v} = %v", step.command, !step.isErased)
		}
		applyAndReload(t, s, step.command)
		deletions, _ := s.ListDeletions("payments", 0, 1)
		if actual := deletions[0]; !slices.Equal(actual.PendingNodeIds, step.pendingNodeIDs) ||
			actual.ArchivePending != step.isArchivePending || (actual.EraseTime != nil) != step.isErased {
			t.Errorf("deletion = {%v}, expected %+v", actual, step)
		}
	}
}
