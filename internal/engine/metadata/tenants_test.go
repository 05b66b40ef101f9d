package metadata

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/btree"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestGroupIndexEqualsAScanOfAllTenants(t *testing.T) {
	s, random := newTestState(t, 6, 8), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		s.Apply(s.GetVersion()+1, newRandomCommand(s, random))
		for _, group := range s.GetGroups() {
			expected := slices.DeleteFunc(s.Snapshot().Tenants, func(tenant *metadatapb.Tenant) bool { return tenant.GroupId != group.Id })
			if actual := s.ListGroupTenants(group.Id); !slices.Equal(actual, expected) {
				t.Fatalf("tenants of group %d = %v, expected %v", group.Id, actual, expected)
			}
		}
	}
}

func TestListingAGroupDoesNotScanAllTenants(t *testing.T) {
	s := newTestState(t, 3, 4)
	applyCommands(t, s, newCreateMany("a", 100))
	s.orderedTenants = btree.NewG(btreeDegree, func(a, b *metadatapb.Tenant) bool { return false }) // A scan finds nothing.
	if actual, expected := len(s.ListGroupTenants(1)), 25; actual != expected {
		t.Fatalf("tenant count = %d, expected %d", actual, expected)
	}
}
