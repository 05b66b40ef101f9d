package archiver

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// Tenant 1 is marked as deleted. Tenant 2 is not, because it has just been deleted or because a recovery has lost it.
func TestPackIsNotCopiedWithATenantWhoseErasureIsPending(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		bucket, state, erasures := new(objectstore.Memory), metadata.NewState(), new(metadatapb.Erasures)
		if isPending {
			erasures.Pending = []*metadatapb.Erasures_Deletion{{TenantId: 2, Version: 1}}
		}
		state.Restore(&metadatapb.Cluster{FormatVersion: metadata.FormatVersion3, Erasures: erasures})
		a, createErr := archive.Open(bucket, "id", 1), archive.Create(bucket, "id")
		pack := &archivepb.Manifest{Name: archive.GetPackName(1, 1, 1), Parts: []*archivepb.Part{{TenantId: 1}, {TenantId: 2}}}
		_, putErr := a.PutObject(new(archive.Builder), pack)
		pass := &collectionPass{
			archive: a, metadata: state, groupID: 1, termNumber: 2,
			isDeleted: map[uint64]bool{}, keepers: map[string]archive.Part{}, tenantIDs: map[uint64]bool{},
		}
		if err := errors.Join(createErr, putErr, a.MarkDeleted(1, 0), pass.deletePacks()); err != nil {
			t.Fatal(err)
		}
		if pass.hasCopied == isPending {
			t.Errorf("isPending=%t: hasCopied = %t, expected %t", isPending, pass.hasCopied, !isPending)
		}
	}
}
