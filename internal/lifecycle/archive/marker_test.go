package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func openDirectory(t *testing.T, path string) objectstore.Bucket {
	bucket, err := objectstore.Open("file://" + path)
	requireNoError(t, err)
	return bucket
}

func TestEveryOperationFailsInABucketWithoutTheArchive(t *testing.T) {
	mountPoint := t.TempDir()
	noFault := func() objectstore.Fault { return objectstore.NoFault }
	for kind, bucket := range map[string]objectstore.Bucket{
		"mount point":        openDirectory(t, mountPoint),
		"absent directory":   openDirectory(t, filepath.Join(mountPoint, "absent")),
		"faulty mount point": objectstore.Faulty{Bucket: openDirectory(t, mountPoint), DrawFault: noFault},
		"emptied bucket":     new(objectstore.Memory),
	} {
		a := Open(bucket, testArchiveID, 1)
		getError := func(_ any, err error) error { return err }
		for operation, err := range map[string]error{
			"PutObject":        getError(a.PutObject(new(Builder), &archivepb.Manifest{Name: GetPackName(1, 1, 1)})),
			"MarkDeleted":      a.MarkDeleted(testTenant.Id, 0),
			"DeleteObjects":    a.DeleteObjects([]string{GetPackName(1, 1, 1)}),
			"EraseDeleted":     a.EraseDeleted(func(uint64) bool { return false }),
			"PutCatalog":       getError(a.PutCatalog(new(archivepb.Catalog), 1)),
			"ReadParts":        getError(a.ReadParts(GetPackName(1, 1, 2))),
			"ReadCatalog":      getError(a.ReadCatalog()),
			"FindHistory":      getError(a.FindHistory(testTenant, nil)),
			"CheckPacksErased": getError(a.CheckPacksErased(map[uint64]bool{testTenant.Id: true}, map[string]bool{})),
		} {
			if !errors.Is(err, objectstore.ErrMarkerMissing) || errors.Is(err, objectstore.ErrNotFound) {
				t.Errorf("%s: error of %s = %v, expected only ErrMarkerMissing", kind, operation, err)
			}
		}
	}
	if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
		t.Errorf("the mount point has %v, error = %v, expected nothing", entries, err)
	}
}

// ignoringBucket acknowledges each Delete without executing it.
type ignoringBucket struct{ objectstore.Memory }

func (*ignoringBucket) Delete(...string) error { return nil }

func TestErasureVerifiesItsDeletions(t *testing.T) {
	chain, _ := putChain(t, new(ignoringBucket), 1)
	requireNoError(t, chain.Archive.MarkDeleted(testTenant.Id, 0))
	if err := chain.Archive.EraseDeleted(func(uint64) bool { return false }); err == nil {
		t.Error("EraseDeleted succeeded, although the segment exists")
	}
}
