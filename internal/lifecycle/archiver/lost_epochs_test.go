package archiver

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// The lost recoveries have continued at random versions, so the catalog with the most epochs need not have the highest.
func TestCatalogListsLostEpochsBeforeTheirAdoption(t *testing.T) {
	bucket, id := &objectstore.Memory{}, archive.FormatID(1)
	a := archive.Open(bucket, id, 1)
	if err := archive.Create(bucket, id); err != nil {
		t.Fatal(err)
	}
	for version, epochs := range map[uint64][]*metadatapb.LogEpoch{9: {{Id: 100}}, 8: {{Id: 100}, {Id: 200}}} {
		earlier := &archivepb.Catalog{MetadataVersion: version, Tenants: []*metadatapb.Tenant{{Id: 10, Epochs: epochs}, {Id: 12, Epochs: epochs}}}
		if _, err := a.PutCatalog(earlier, 0); err != nil {
			t.Fatal(err)
		}
	}
	catalog := &archivepb.Catalog{NextId: 50, Tenants: []*metadatapb.Tenant{{Id: 10, SurvivingVersion: 5}, {Id: 12}}}
	if err := addLostEpochs(a, metadata.NewState(), catalog); err != nil {
		t.Fatal(err)
	}
	unverified, verified := metadata.GetLogEpoch(catalog.Tenants[0]), metadata.GetLogEpoch(catalog.Tenants[1])
	if unverified != 200 || verified != metadata.FirstLogEpoch || catalog.NextId != 201 {
		t.Errorf("epochs = %d and %d, NextId = %d, expected 200, 1 and 201", unverified, verified, catalog.NextId)
	}
}
