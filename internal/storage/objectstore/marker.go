package objectstore

import (
	"errors"
	"fmt"
)

// ErrMarkerMissing reports a bucket that lacks the object of RequireMarker.
var ErrMarkerMissing = errors.New("the bucket lacks the cluster's archive, so its volume is not mounted, " +
	"or --archive-url differs between nodes or has changed")

// RequireMarker returns a view of bucket whose operations fail with ErrMarkerMissing unless the object markerName exists.
// An unmounted directory and an emptied bucket accept every Put and Delete, and have no object. In the view, a success,
// ErrNotFound and an empty listing are therefore facts about the storage that has the marker.
func RequireMarker(bucket Bucket, markerName string) Bucket {
	switch typed := bucket.(type) {
	case directoryBucket:
		typed.markerName = markerName
		return typed
	case Faulty:
		if _, isDirectory := typed.Bucket.(directoryBucket); isDirectory {
			typed.Bucket = RequireMarker(typed.Bucket, markerName)
			return typed
		}
	}
	return markedBucket{Bucket: bucket, markerName: markerName}
}

// markedBucket reads the marker after each result that an empty bucket would give too.
type markedBucket struct {
	Bucket
	markerName string
}

// checkResult returns err, unless the marker is missing.
func (b markedBucket) checkResult(err error, isConclusive bool) error {
	if err == nil && isConclusive || err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	switch _, markerErr := b.Bucket.GetSuffix(b.markerName, 1); {
	case errors.Is(markerErr, ErrNotFound):
		return fmt.Errorf("%s: %w", markerErr.Error(), ErrMarkerMissing)
	case markerErr != nil:
		return markerErr
	}
	return err
}

func (b markedBucket) Put(name string, data []byte) error {
	return b.checkResult(b.Bucket.Put(name, data), false)
}

func (b markedBucket) Get(name string, position int64, destination []byte) error {
	return b.checkResult(b.Bucket.Get(name, position, destination), true)
}

func (b markedBucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	data, err := b.Bucket.GetSuffix(name, sizeBytes)
	return data, b.checkResult(err, true)
}

func (b markedBucket) List(directory, after string, limit int) ([]string, error) {
	names, err := b.Bucket.List(directory, after, limit)
	return names, b.checkResult(err, len(names) > 0)
}

func (b markedBucket) Delete(names ...string) error {
	return b.checkResult(b.Bucket.Delete(names...), false)
}

func (b markedBucket) ListsVersions(existingName string) (bool, error) {
	listsVersions, err := b.Bucket.ListsVersions(existingName)
	return listsVersions, b.checkResult(err, listsVersions)
}

func (b markedBucket) FindVersion(prefix, after string, isSelected func(Version) bool) (*Version, error) {
	version, err := b.Bucket.FindVersion(prefix, after, isSelected)
	return version, b.checkResult(err, version != nil)
}
