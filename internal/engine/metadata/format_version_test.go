package metadata

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/placement"
)

// newStateOfVersion returns three nodes and a group as the release of formatVersion creates them.
func newStateOfVersion(t *testing.T, formatVersion uint32) *State {
	s := newTestState(t, 3, 1)
	cluster := s.Snapshot()
	if cluster.FormatVersion = formatVersion; formatVersion == FormatVersion1 {
		cluster.FormatVersion, cluster.FoundingGroupCount = 0, 0
	}
	s.Restore(cluster)
	return s
}

func newFormatRaise(formatVersion uint32) *metadatapb.Command {
	request := &metadatapb.RaiseFormatVersion{FormatVersion: formatVersion, NodeIds: []uint32{1, 2, 3}}
	return &metadatapb.Command{Operation: &metadatapb.Command_RaiseFormatVersion{RaiseFormatVersion: request}}
}

func TestVersion1IgnoresLaterFieldsAsTheFirstReleaseDoes(t *testing.T) {
	s := newStateOfVersion(t, FormatVersion1)
	invalidAge := durationpb.New(time.Second)
	applyCommands(t, s, newCreate(&tenantRequest{Name: "a", MaxKeyAge: invalidAge}),
		newUpdate(&fairlogv1.UpdateTenantRequest{Name: "a", Weight: new(uint32(7)), Hold: new(true), MaxKeyAge: invalidAge}))
	if actual := s.GetTenantByName("a"); actual.Weight != 7 || actual.Hold || actual.MaxKeyAgeNs != 0 {
		t.Fatalf("tenant = %v, expected weight 7, no hold and no max_key_age", actual)
	}
}

func TestDeletionAtVersion1MakesOffsetsOfLaterTenantsAmbiguous(t *testing.T) {
	for _, test := range []struct {
		name                string
		formatVersion       uint32
		commands            []*metadatapb.Command
		expectedIsAmbiguous bool
	}{
		{"deletion at version 1", FormatVersion1, []*metadatapb.Command{newDelete("a")}, true},
		{"deletion at version 1, then version 2", FormatVersion1, []*metadatapb.Command{newDelete("a"), newFormatRaise(FormatVersion2)}, true},
		{"no deletion", FormatVersion1, nil, false},
		{"deletion at version 2", FormatVersion1, []*metadatapb.Command{newFormatRaise(FormatVersion2), newDelete("a")}, false},
		{"cluster of version 2", FormatVersion2, []*metadatapb.Command{newDelete("a")}, false},
	} {
		s := newStateOfVersion(t, test.formatVersion)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "a"}, &tenantRequest{Name: "existing"}))
		applyCommands(t, s, test.commands...)
		applyCommands(t, s, newFormatRaise(FormatVersion3), newCreate(&tenantRequest{Name: "later"}))
		if actual := s.GetTenantByName("later").AmbiguousEndOffset > 0; actual != test.expectedIsAmbiguous {
			t.Errorf("%s: the later tenant is ambiguous = %t, expected %t", test.name, actual, test.expectedIsAmbiguous)
		}
		if actual := s.GetTenantByName("existing").AmbiguousEndOffset; actual != 0 {
			t.Errorf("%s: ambiguous end offset of the existing tenant = %d, expected 0", test.name, actual)
		}
	}
}

func TestGroupThatWasAddedBesideLostNodesGetsAllReplicas(t *testing.T) {
	registrations := []*metadatapb.Command{newRegister(2, 22, LostDiskID), newRegister(3, 33, LostDiskID)}
	raise := []*metadatapb.Command{newFormatRaise(FormatVersion3)}
	for _, test := range []struct {
		name                 string
		commands             []*metadatapb.Command
		expectedReplicaCount int
	}{
		{"the results of version 2 stay", registrations, 1},
		{"the nodes return after the raise", slices.Concat(raise, registrations), placement.ReplicaCount},
		{"the nodes return before the raise", slices.Concat(registrations, raise), placement.ReplicaCount},
	} {
		s := newStateOfVersion(t, FormatVersion2)
		expectFailureText(t, s.CheckGroupAddition(), "")
		cluster := s.Snapshot().CloneVT()
		cluster.Nodes[1].DiskId, cluster.Nodes[2].DiskId = LostDiskID, LostDiskID
		s.Restore(cluster)
		expectFailureText(t, s.CheckGroupAddition(), "node 2 has lost its disk")
		applyCommands(t, s, newAddGroups(1))
		applyCommands(t, s, test.commands...)
		if actual := len(s.GetGroup(2).DesiredReplicas); actual != test.expectedReplicaCount {
			t.Errorf("%s: replica count = %d, expected %d", test.name, actual, test.expectedReplicaCount)
		}
	}
}

func TestFirstLocationOfAnArchiveCountsAsChangedOnlyAfterAnUpgrade(t *testing.T) {
	newStart := func(nodeID uint32, location *metadatapb.ArchiveLocation) *metadatapb.Command {
		request := &metadatapb.StartArchive{ArchiveId: "archive", NodeId: nodeID, Location: location}
		return &metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: request}}
	}
	for formatVersion, expected := range map[uint32]bool{FormatVersion2: true, FormatVersion3: false} {
		s := newStateOfVersion(t, formatVersion)
		applyAndReload(t, s, newCreate(&tenantRequest{Name: "a"}), newStart(1, nil), newStart(2, nil), newFormatRaise(FormatVersion3))
		applyAndReload(t, s, newStart(1, &metadatapb.ArchiveLocation{UrlHash: 7, Nonce: 9}))
		if location := s.GetArchiveLocation(); location.GetNonce() != 9 || (location.NextId > s.GetTenantByName("a").Id) != expected {
			t.Errorf("location of an archive of format version %d = {%v}, expected nonce 9 and a verification: %t", formatVersion, location, expected)
		}
	}
}

func TestOnlyTheFirstLocationFollowsAnUpgrade(t *testing.T) {
	newStart := func(replacedNonce uint64, location *metadatapb.ArchiveLocation) *metadatapb.Command {
		request := &metadatapb.StartArchive{ArchiveId: "archive", NodeId: 1, ReplacedLocationNonce: replacedNonce, Location: location}
		return &metadatapb.Command{Operation: &metadatapb.Command_StartArchive{StartArchive: request}}
	}
	s := newStateOfVersion(t, FormatVersion2)
	applyAndReload(t, s, newStart(0, nil), newFormatRaise(FormatVersion3))
	for nonce := uint64(1); nonce <= 2; nonce++ {
		applyAndReload(t, s, newStart(nonce-1, &metadatapb.ArchiveLocation{UrlHash: nonce, Nonce: nonce}))
		if location := s.GetArchiveLocation(); location.Nonce != nonce || location.FollowsUpgrade != (nonce == 1) {
			t.Errorf("location = {%v}, expected nonce %d and follows_upgrade = %t", location, nonce, nonce == 1)
		}
	}
}
