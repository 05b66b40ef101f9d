package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// handoversDirectory sorts after all other names, so that a copy in the order of a listing brings it last.
const handoversDirectory = "url-handovers/"

// firstDownloadBytes is the buffer of the first request for an object of unknown size.
const firstDownloadBytes = 2 << 20

func getHandoverName(nonce uint64) string { return fmt.Sprintf("%s%016x", handoversDirectory, nonce) }

// RecordHandover makes restores and recoveries refuse this bucket, which must be that of location.Previous.
// It then stores the object that HasHandover looks for.
func (a *Archive) RecordHandover(location *metadatapb.ArchiveLocation) error {
	if err := a.CheckLocation(location.Previous.Nonce); err != nil {
		return err
	}
	if err := a.PutURLChange(location); err != nil {
		return err
	}
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getHandoverName(location.Nonce)})
	return err
}

// HasHandover reports whether this bucket is the one of RecordHandover, or has received a later copy of it.
func (a *Archive) HasHandover(nonce uint64) (bool, error) {
	return a.hasObject(getHandoverName(nonce))
}

// SyncCopiedObjects makes the operator's copy durable, before the nodes rely on it and the earlier bucket is deleted.
func (a *Archive) SyncCopiedObjects() error { return a.bucket.Sync(a.root) }

// CopyFrom is one step of a copy of the objects that a lacks, which starts with the name "". It copies the object with
// name. For a directory it instead returns the names of the subdirectories and of the missing objects.
func (a *Archive) CopyFrom(source *Archive, name string) (nextNames []string, err error) {
	if name != "" && !strings.HasSuffix(name, "/") {
		return nil, copyObject(source.bucket, a.bucket, a.root+name)
	}
	if nextNames, err = source.listDirectory(name); err != nil {
		return nil, err
	}
	existingNames, err := a.listDirectory(name)
	return slices.DeleteFunc(nextNames, func(nextName string) bool {
		_, exists := slices.BinarySearch(existingNames, nextName)
		// The objects of these directories are statements about the bucket that has them.
		isEvidence := nextName == challengesDirectory || nextName == completionsDirectory || nextName == handoversDirectory
		return isEvidence || exists && !strings.HasSuffix(nextName, "/")
	}), err
}

// copyObject does nothing if source lacks the object.
func copyObject(source, target objectstore.Bucket, name string) error {
	for sizeBytes := firstDownloadBytes; ; sizeBytes *= 4 {
		switch data, err := source.GetSuffix(name, sizeBytes); {
		case errors.Is(err, objectstore.ErrNotFound):
			return nil
		case err != nil:
			return err
		case len(data) < sizeBytes:
			return target.Put(name, data)
		case sizeBytes > maxFrameBytes:
			return fmt.Errorf("object %s has at least %d bytes, expected a smaller one", name, sizeBytes)
		}
	}
}

// WithFallback returns a view that copies an object from the result of openSource if its manifest is read but missing.
func (a *Archive) WithFallback(openSource func() (*Archive, error)) *Archive {
	view := *a
	view.bucket = fallbackBucket{Bucket: a.bucket, openSource: openSource}
	return &view
}

type fallbackBucket struct {
	objectstore.Bucket
	openSource func() (*Archive, error)
}

func (b fallbackBucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	data, err := b.Bucket.GetSuffix(name, sizeBytes)
	if !errors.Is(err, objectstore.ErrNotFound) {
		return data, err
	}
	source, copyErr := b.openSource()
	if copyErr == nil {
		copyErr = copyObject(source.bucket, b.Bucket, name)
	}
	if copyErr != nil { // Callers must not take it for a failure of this bucket.
		return nil, fmt.Errorf("%w, and its copy from the earlier bucket has failed: %s", err, copyErr.Error())
	}
	return b.Bucket.GetSuffix(name, sizeBytes)
}
