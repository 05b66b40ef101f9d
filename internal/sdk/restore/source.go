package restore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	cachedManifestCount = 4096
	// requestAttemptCount bounds the attempts of a request that all tenants depend on.
	requestAttemptCount = 8
)

// Selection names what to restore from a bucket.
type Selection struct {
	// ArchiveID may be empty if only one archive has the tenants.
	ArchiveID string
	// Names is empty for all tenants.
	Names []string
	// RecoveryCount, unless it is 0, selects each tenant as it was before that many recoveries that discarded some of it.
	RecoveryCount int
	// AcceptsUnverifiedCopy also selects the tenants of which the bucket of an earlier URL can have more, and those whose
	// newest objects are missing.
	AcceptsUnverifiedCopy bool
	// SkipsGaps also selects the tenants with missing objects below their newest. Each starts above its last missing record.
	SkipsGaps bool
}

// Source is an archive with the selected tenants. Its cluster can still be running.
type Source struct {
	ID      string
	archive *archive.Archive
	// tenants is sorted by name.
	tenants               []*archivedTenant
	recoveryCount         int
	acceptsUnverifiedCopy bool
	skipsGaps             bool
	hasOutdatedSelection  bool // tenants is from a catalog that precedes a change of the URL.

	catalogMutex sync.Mutex
	catalog      *indexedCatalog // The newest that has been read.

	packs packIndex
}

type indexedCatalog struct {
	*archivepb.Catalog
	tenantsByID  map[uint64]*metadatapb.Tenant
	copyEvidence archive.CopyEvidence
}

func (s *Source) indexCatalog(catalog *archivepb.Catalog) (indexed *indexedCatalog, err error) {
	indexed = &indexedCatalog{Catalog: catalog, tenantsByID: make(map[uint64]*metadatapb.Tenant, len(catalog.Tenants))}
	for _, tenant := range catalog.Tenants {
		indexed.tenantsByID[tenant.Id] = tenant
	}
	if !s.acceptsUnverifiedCopy {
		indexed.copyEvidence, err = s.archive.ReadCopyEvidence(catalog.Location)
	}
	return indexed, err
}

// archivedTenant has the entries with one name.
type archivedTenant struct {
	name    string
	current *metadatapb.Tenant   // In the first catalog that was read, or nil.
	lost    []*metadatapb.Tenant // The tenants that recoveries of the metadata have lost, newest first.
}

// retryRequest repeats request after an error that can be transient.
func retryRequest[Result any](request func() (Result, error)) (result Result, err error) {
	for attemptCount := 1; ; attemptCount++ {
		if result, err = request(); err == nil || errors.Is(err, archive.ErrCorrupt) || attemptCount == requestAttemptCount {
			return result, err
		}
		time.Sleep(retryDelay)
	}
}

// OpenSource reads the catalogs of bucket.
func OpenSource(bucket objectstore.Bucket, selection Selection) (*Source, error) {
	ids, err := retryRequest(func() ([]string, error) { return archive.ListIDs(bucket) })
	if err != nil {
		return nil, err
	}
	if id := selection.ArchiveID; id != "" && !slices.Contains(ids, id) {
		return nil, fmt.Errorf("the bucket has no archive %q", id)
	} else if id != "" {
		ids = []string{id}
	}
	var sources []*Source
	for _, id := range ids {
		source := &Source{
			ID: id, archive: archive.Open(bucket, id, cachedManifestCount),
			recoveryCount: selection.RecoveryCount, acceptsUnverifiedCopy: selection.AcceptsUnverifiedCopy, skipsGaps: selection.SkipsGaps,
		}
		if err := source.selectTenants(selection.Names); err != nil && len(ids) > 1 {
			return nil, fmt.Errorf("archive %s, one of %v that --archive-id can select: %w", id, ids, err)
		} else if err != nil {
			return nil, err
		}
		if len(source.tenants) > 0 {
			sources = append(sources, source)
		}
	}
	switch {
	case len(sources) == 1:
		if name, err := retryRequest(sources[0].archive.FindAbandonment); err != nil {
			return nil, err
		} else if name != "" {
			return nil, fmt.Errorf("the cluster has continued in another copy of the bucket: "+
				"copy the objects that it lacks and then restore from its --archive-url, or delete %s if it is lost", name)
		}
		return sources[0], sources[0].checkNames(selection.Names)
	case len(sources) == 0 && len(selection.Names) > 0:
		return nil, fmt.Errorf("the archive has no tenant %q", selection.Names[0])
	case len(sources) == 0:
		return nil, errors.New("the bucket has no archive with tenants")
	}
	var descriptions strings.Builder
	for _, source := range sources {
		fmt.Fprintf(&descriptions, "\n  %s: %d tenants, listed at %s", source.ID, len(source.tenants),
			time.Unix(0, source.catalog.Time).UTC().Format(time.RFC3339))
	}
	return nil, fmt.Errorf("the bucket has the archives of %d clusters; select one with --archive-id:%s", len(sources),
		&descriptions)
}

// selectTenants selects none of an archive that has never taken logs.
func (s *Source) selectTenants(names []string) error {
	catalog, err := retryRequest(s.archive.ReadCatalog)
	if catalog == nil || catalog.Provisional {
		return err
	}
	if s.catalog, err = retryRequest(func() (*indexedCatalog, error) { return s.indexCatalog(catalog) }); err != nil {
		return err
	}
	s.hasOutdatedSelection = s.catalog.copyEvidence.HasOutdatedCatalog
	tenantsByName := map[string]*archivedTenant{}
	for _, name := range names {
		tenantsByName[name] = nil
	}
	selectName := func(name string) *archivedTenant {
		tenant, isNamed := tenantsByName[name]
		if tenant == nil {
			if tenant = (&archivedTenant{name: name}); isNamed || len(names) == 0 {
				tenantsByName[name], s.tenants = tenant, append(s.tenants, tenant)
			}
		}
		return tenant
	}
	for _, entry := range catalog.Tenants {
		selectName(entry.Name).current = entry
	}
	var lostCatalogs []*archivepb.Catalog
	if s.recoveryCount > 0 || len(s.tenants) < len(names) { // findState explains how to restore a lost tenant.
		lostCatalogs, err = retryRequest(s.archive.ReadLostCatalogs)
	}
	isLost := map[uint64]bool{}
	for _, lostCatalog := range lostCatalogs {
		for _, entry := range lostCatalog.Tenants {
			if current := s.catalog.tenantsByID[entry.Id]; current.GetName() == entry.Name && metadata.ListsEpoch(current, metadata.GetLogEpoch(entry)) {
				continue // The recovery has adopted its epochs.
			}
			isLost[entry.Id] = true
			tenant := selectName(entry.Name)
			if !slices.ContainsFunc(tenant.lost, func(newer *metadatapb.Tenant) bool { return newer.Id == entry.Id }) {
				tenant.lost = append(tenant.lost, entry)
			}
		}
		// The recovery has lost these too.
		catalog.NextId = max(catalog.NextId, lostCatalog.NextId)
		catalog.RevokedTokenIds = append(catalog.RevokedTokenIds, lostCatalog.RevokedTokenIds...)
		catalog.RetiredKeyIds = slices.Compact(slices.Sorted(slices.Values(append(catalog.RetiredKeyIds, lostCatalog.RetiredKeyIds...))))
	}
	if len(names) == 0 { // Before its first epoch, a recovered-ID tenant was the lost one, which must get the ID.
		s.tenants = slices.DeleteFunc(s.tenants, func(tenant *archivedTenant) bool {
			return isLost[tenant.current.GetId()] && len(tenant.current.Epochs) <= 1 && len(tenant.lost) == 0
		})
	}
	slices.SortFunc(s.tenants, func(a, b *archivedTenant) int { return strings.Compare(a.name, b.name) })
	return err
}

func (s *Source) checkNames(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(s.tenants, func(tenant *archivedTenant) bool { return tenant.name == name }) {
			return fmt.Errorf("archive %s has no tenant %q", s.ID, name)
		}
	}
	return nil
}

func (s *Source) getCatalog() *indexedCatalog {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	return s.catalog
}

// refreshCatalog returns a catalog that was the newest at some time during the call.
func (s *Source) refreshCatalog() (*indexedCatalog, error) {
	version, err := s.archive.FindCatalogVersion()
	if err != nil {
		return nil, err
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if version == s.catalog.MetadataVersion {
		return s.catalog, nil
	}
	catalog, err := s.archive.ReadCatalog()
	if err != nil {
		return nil, err
	}
	if actual := catalog.GetMetadataVersion(); actual < s.catalog.MetadataVersion {
		return nil, fmt.Errorf("the bucket's newest catalog has metadata version %d, expected at least %d", actual, s.catalog.MetadataVersion)
	}
	indexed, err := s.indexCatalog(catalog)
	if err != nil {
		return nil, err
	}
	catalog.NextId, s.catalog = max(catalog.NextId, s.catalog.NextId), indexed
	return s.catalog, nil
}
