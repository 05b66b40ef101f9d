package archive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	// markerName is the object by which a node recognizes the bucket of its cluster.
	markerName        = "marker"
	catalogsDirectory = "catalogs/"
	lostDirectory     = "lost/"
)

// ErrLocationMissing reports a bucket without the object of PutLocation.
var ErrLocationMissing = errors.New("the cluster has continued in another copy of it: give this node the new --archive-url")

// ErrLocationRecreated reports a bucket in which an operator has created the object of PutLocation. It can lack any other.
var ErrLocationRecreated = errors.New("an operator has created the object of the location, so the leaders verify the bucket")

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

// Create stores the first object of the archive with id.
func Create(bucket objectstore.Bucket, id string) error {
	unmarked := &Archive{bucket: bucket, root: id + "/"}
	_, err := unmarked.PutObject(new(Builder), &archivepb.Manifest{Name: markerName})
	return err
}

// CheckCreated returns nil if the bucket answers and has the archive's marker, with any content.
func (a *Archive) CheckCreated() error {
	_, err := a.bucket.GetSuffix(a.root+markerName, 1)
	return err
}

func getLocationName(nonce uint64) string { return fmt.Sprintf("locations/%016x", nonce) }

// PutLocation stores an object that no existing copy of the bucket has.
func (a *Archive) PutLocation(nonce uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getLocationName(nonce)})
	return err
}

// CheckLocation returns nil if the object of PutLocation exists, with any content.
func (a *Archive) CheckLocation(nonce uint64) error {
	_, err := a.bucket.GetSuffix(a.root+getLocationName(nonce), 1)
	return a.wrapLocationError(nonce, err)
}

func (a *Archive) wrapLocationError(nonce uint64, err error) error {
	if errors.Is(err, objectstore.ErrNotFound) {
		return fmt.Errorf("the bucket lacks %s%s, so %w", a.root, getLocationName(nonce), ErrLocationMissing)
	}
	return err
}

// CheckOriginalLocation is CheckLocation, but returns ErrLocationRecreated unless a node has written the object.
func (a *Archive) CheckOriginalLocation(nonce uint64) error {
	_, err := a.ReadManifest(getLocationName(nonce))
	if errors.Is(err, ErrCorrupt) {
		return ErrLocationRecreated
	}
	return a.wrapLocationError(nonce, err)
}

// GetCatalogName returns the name of an upload of the catalog of metadataVersion. A newer catalog has a lower name.
func GetCatalogName(metadataVersion, nonce uint64) string {
	return fmt.Sprintf("%s%016x-%016x", catalogsDirectory, ^metadataVersion, nonce)
}

// PutCatalog stores catalog, and returns the names of the catalogs that existed before.
func (a *Archive) PutCatalog(catalog *archivepb.Catalog, nonce uint64) (earlierNames []string, err error) {
	return a.putCatalog(catalog, nonce, 0)
}

// ReplaceCatalog is PutCatalog for an archive that has had one. If the bucket has none, it needs the location's original
// object: a restore would take the tenants of an empty bucket for those without an append.
func (a *Archive) ReplaceCatalog(catalog *archivepb.Catalog, nonce uint64) (earlierNames []string, err error) {
	return a.putCatalog(catalog, nonce, catalog.Location.GetNonce())
}

func (a *Archive) putCatalog(catalog *archivepb.Catalog, nonce, checkedLocationNonce uint64) (earlierNames []string, err error) {
	earlierNames, err = a.listDirectory(catalogsDirectory)
	if err == nil && len(earlierNames) == 0 && checkedLocationNonce != 0 {
		err = a.CheckOriginalLocation(checkedLocationNonce)
	}
	if err == nil {
		_, err = a.PutObject(new(Builder), &archivepb.Manifest{Name: GetCatalogName(catalog.MetadataVersion, nonce), Catalog: catalog})
	}
	return earlierNames, err
}

// HasOnlyCatalog reports whether name is the bucket's only catalog.
func (a *Archive) HasOnlyCatalog(name string) (bool, error) {
	names, err := a.listDirectory(catalogsDirectory)
	return slices.Equal(names, []string{name}), err
}

// listCatalogs lists all base names, although only the first is needed: a single name would not reveal an unordered listing.
func (a *Archive) listCatalogs() ([]string, error) {
	return objectstore.ListAll(a.bucket, a.root+catalogsDirectory)
}

// FindCatalogVersion returns the metadata version of the newest catalog, or 0 if there is none.
func (a *Archive) FindCatalogVersion() (uint64, error) {
	names, err := a.listCatalogs()
	if len(names) == 0 {
		return 0, err
	}
	var complement uint64
	if _, err := fmt.Sscanf(names[0], "%016x-", &complement); err != nil {
		return 0, newCorruptError(catalogsDirectory+names[0], "is not named like a catalog")
	}
	return ^complement, nil
}

// ReadCatalog returns the newest catalog, or nil if there is none.
func (a *Archive) ReadCatalog() (*archivepb.Catalog, error) {
	for missingName := ""; ; {
		names, err := a.listCatalogs()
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

// checkDeleted ignores the mark of a tenant that state has: a recovery has lost or omitted its deletion, and it lives on.
func (a *Archive) checkDeleted(state *metadata.State, tenantID uint64) (bool, error) {
	if state.GetTenant(tenantID) != nil {
		return false, nil
	}
	return a.IsMarkedDeleted(tenantID)
}

// SaveLostTenants precedes the deletion of a catalog. It copies the tenants that are neither known nor
// deleted: a recovery of the metadata has lost them or their last epoch, and a restore needs their entries.
func (a *Archive) SaveLostTenants(catalogName string, state *metadata.State, isKnown func(*metadatapb.Tenant) bool) error {
	manifest, err := a.ReadManifest(catalogName)
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	var lost []*metadatapb.Tenant
	for _, tenant := range manifest.Catalog.GetTenants() {
		if isKnown(tenant) {
			continue
		}
		if isDeleted, err := a.checkDeleted(state, tenant.Id); err != nil {
			return err
		} else if !isDeleted {
			lost = append(lost, tenant)
		}
	}
	if len(lost) > 0 {
		manifest.Name, manifest.Catalog.Tenants = lostDirectory+strings.TrimPrefix(catalogName, catalogsDirectory), lost
		_, err = a.PutObject(new(Builder), manifest)
	}
	return err
}

// ReadLostCatalogs returns the results of SaveLostTenants, newest first.
func (a *Archive) ReadLostCatalogs() (catalogs []*archivepb.Catalog, err error) {
	names, err := a.listDirectory(lostDirectory)
	for _, name := range names {
		manifest, err := a.ReadManifest(name)
		if err != nil {
			return nil, err
		}
		catalogs = append(catalogs, manifest.Catalog)
	}
	return catalogs, err
}

// FindCatalogEntries returns, by tenant ID, the newest selected entry of each tenant that is not deleted.
// It skips damaged catalogs. It reads the results of SaveLostTenants last, because each precedes the deletion of a catalog.
func (a *Archive) FindCatalogEntries(state *metadata.State, isSelected func(*metadatapb.Tenant) bool) (map[uint64]*metadatapb.Tenant, error) {
	entries, versions := map[uint64]*metadatapb.Tenant{}, map[uint64]uint64{}
	isNewer := func(entry *metadatapb.Tenant, version uint64) bool { // A recovery continues at a random version.
		epochOrder := cmp.Compare(metadata.GetLogEpoch(entry), metadata.GetLogEpoch(entries[entry.Id]))
		return cmp.Or(epochOrder, cmp.Compare(version, versions[entry.Id])) > 0
	}
	for _, directory := range []string{catalogsDirectory, lostDirectory} {
		names, err := a.listDirectory(directory)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			manifest, err := a.ReadManifest(name)
			if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, ErrCorrupt) {
				continue
			} else if err != nil {
				return nil, err
			}
			for _, entry := range manifest.Catalog.GetTenants() {
				if version := manifest.Catalog.MetadataVersion; isNewer(entry, version) && isSelected(entry) {
					entries[entry.Id], versions[entry.Id] = entry, version
				}
			}
		}
	}
	for _, tenantID := range slices.Sorted(maps.Keys(entries)) {
		if isDeleted, err := a.checkDeleted(state, tenantID); err != nil {
			return nil, err
		} else if isDeleted {
			delete(entries, tenantID)
		}
	}
	return entries, nil
}
