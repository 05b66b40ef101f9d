package archive

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	// markerName is the object by which a node recognizes the bucket of its cluster.
	markerName        = "marker"
	catalogsDirectory = "catalogs/"
)

var rootPattern = regexp.MustCompile(`^[0-9a-f]{16}/$`)

// FormatID returns the archive ID for a random number.
func FormatID(number uint64) string { return fmt.Sprintf("%016x", number) }

// ListIDs returns the IDs of the archives in bucket.
func ListIDs(bucket objectstore.Bucket) (ids []string, err error) {
	names, err := objectstore.ListAll(bucket, "")
	for _, name := range names {
		if rootPattern.MatchString(name) {
			ids = append(ids, strings.TrimSuffix(name, "/"))
		}
	}
	return ids, err
}

// Create stores the archive's first object.
func (a *Archive) Create() error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: markerName})
	return err
}

// CheckCreated returns nil if the bucket answers and has the archive.
func (a *Archive) CheckCreated() error {
	_, err := a.ReadManifest(markerName)
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("the bucket lacks the cluster's archive, so --archive-url differs between nodes or has changed: %s",
			err.Error())
	}
	return err
}

// PutCatalog stores catalog, and returns the names of the catalogs that existed before.
func (a *Archive) PutCatalog(catalog *archivepb.Catalog, nonce uint64) (earlierNames []string, err error) {
	if earlierNames, err = a.listDirectory(catalogsDirectory); err == nil {
		name := fmt.Sprintf("%s%016x-%016x", catalogsDirectory, ^catalog.MetadataVersion, nonce)
		_, err = a.PutObject(new(Builder), &archivepb.Manifest{Name: name, Catalog: catalog})
	}
	return earlierNames, err
}

// ReadCatalog returns the newest catalog, or nil if there is none.
func (a *Archive) ReadCatalog() (*archivepb.Catalog, error) {
	for missingName := ""; ; {
		names, err := a.bucket.List(a.root+catalogsDirectory, "", 1)
		if len(names) == 0 {
			return nil, err
		}
		manifest, err := a.ReadManifest(catalogsDirectory + names[0])
		if mayBeReplaced := errors.Is(err, objectstore.ErrNotFound) && names[0] != missingName; !mayBeReplaced {
			return manifest.GetCatalog(), err
		}
		missingName = names[0]
	}
}
