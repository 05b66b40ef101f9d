package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

var errUnordered = errors.New("the listing is not ordered")

// reversedBucket lists in descending order. As with S3, only a response with several names reveals that.
type reversedBucket struct{ *objectstore.Memory }

func (b reversedBucket) List(directory, after string, limit int) ([]string, error) {
	names, err := b.Memory.List(directory, after, objectstore.MaxPageSize)
	slices.Reverse(names)
	if names = names[:min(len(names), limit)]; len(names) > 1 {
		return nil, errUnordered
	}
	return names, err
}

func TestUnorderedListingYieldsNoOldCatalog(t *testing.T) {
	bucket := new(objectstore.Memory)
	requireNoError(t, Create(bucket, testArchiveID))
	for version := range uint64(2) {
		_, err := Open(bucket, testArchiveID, 1).PutCatalog(&archivepb.Catalog{MetadataVersion: version + 1}, 1)
		requireNoError(t, err)
	}
	a := Open(reversedBucket{bucket}, testArchiveID, 1)
	if catalog, err := a.ReadCatalog(); !errors.Is(err, errUnordered) {
		t.Errorf("ReadCatalog = {%v}, error = %v, expected %v", catalog, err, errUnordered)
	}
	if version, err := a.FindCatalogVersion(); !errors.Is(err, errUnordered) {
		t.Errorf("FindCatalogVersion = %d, error = %v, expected %v", version, err, errUnordered)
	}
}
