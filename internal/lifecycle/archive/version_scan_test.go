package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func TestSecondDeletionOfARecoveredTenantWaitsForItsLaterPacks(t *testing.T) {
	now := time.Unix(1, 0)
	bucket := &objectstore.Memory{GetTime: func() time.Time { now = now.Add(time.Second); return now }}
	requireNoError(t, Create(bucket, testArchiveID))
	a := Open(bucket, testArchiveID, 1)
	countErased := func(version uint64) (int, error) {
		return new(VersionScan).CountErased(a, []*metadatapb.Erasures_Deletion{{TenantId: testTenant.Id, Version: version}})
	}
	if count, err := countErased(1); count != 1 || err != nil {
		t.Fatalf("count = %d, error = %v for the first deletion, expected 1", count, err)
	}
	pack := &archivepb.Manifest{Name: GetPackName(1, 1, 1), Parts: []*archivepb.Part{{TenantId: testTenant.Id}}}
	_, err := a.PutObject(new(Builder), pack)
	requireNoError(t, errors.Join(err, a.DeleteObjects([]string{pack.Name})))
	count, err := countErased(2)
	if _, isRetained := errors.AsType[*RetainedVersionError](err); count != 0 || !isRetained {
		t.Errorf("count = %d, error = %v for the second deletion, expected 0 and the version of the pack", count, err)
	}
}
