package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	// manifestRequestCount is the number of concurrent requests for manifests.
	manifestRequestCount = 32
	cachedManifestCount  = 4096
)

// Source is an archive with the selected tenants of its newest catalog.
type Source struct {
	ID      string
	Catalog *archivepb.Catalog
	archive *archive.Archive
}

// OpenSource selects the tenants with names, or all if names is empty. id may be empty if only one archive has them.
func OpenSource(bucket objectstore.Bucket, id string, names []string) (*Source, error) {
	ids, err := archive.ListIDs(bucket)
	if err != nil {
		return nil, err
	}
	var sources []*Source
	for _, listedID := range ids {
		if id != "" && listedID != id {
			continue
		}
		source := &Source{ID: listedID, archive: archive.Open(bucket, listedID, cachedManifestCount)}
		if source.Catalog, err = source.archive.ReadCatalog(); err != nil {
			return nil, err
		}
		if source.Catalog != nil && len(names) > 0 {
			source.Catalog.Tenants = slices.DeleteFunc(source.Catalog.Tenants, func(tenant *metadatapb.Tenant) bool {
				return !slices.Contains(names, tenant.Name)
			})
		}
		if len(source.Catalog.GetTenants()) > 0 {
			sources = append(sources, source)
		}
	}
	switch {
	case len(sources) == 1:
		return sources[0], sources[0].checkNames(names)
	case id != "" && !slices.Contains(ids, id):
		return nil, fmt.Errorf("the bucket has no archive %q", id)
	case len(sources) == 0 && len(names) > 0:
		return nil, fmt.Errorf("the archive has no tenant %q", names[0])
	case len(sources) == 0:
		return nil, errors.New("the bucket has no archive with tenants")
	}
	var descriptions strings.Builder
	for _, source := range sources {
		fmt.Fprintf(&descriptions, "\n  %s: %d tenants, listed at %s", source.ID, len(source.Catalog.Tenants),
			time.Unix(0, source.Catalog.Time).UTC().Format(time.RFC3339))
	}
	return nil, fmt.Errorf("the bucket has the archives of %d clusters; select one with --archive-id:%s", len(sources),
		&descriptions)
}

func (s *Source) checkNames(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(s.Catalog.Tenants, func(tenant *metadatapb.Tenant) bool { return tenant.Name == name }) {
			return fmt.Errorf("archive %s has no tenant %q", s.ID, name)
		}
	}
	return nil
}

// SelectPreviousEpochs selects each tenant as it was before its last recovery, with the records that were discarded.
func (s *Source) SelectPreviousEpochs() error {
	for _, tenant := range s.Catalog.Tenants {
		if metadata.GetLogEpoch(tenant) <= max(tenant.Origin.GetLogEpoch(), metadata.FirstLogEpoch) {
			return fmt.Errorf("tenant %q has not been through a recovery", tenant.Name)
		}
		tenant.Epochs = tenant.Epochs[:len(tenant.Epochs)-1]
	}
	return nil
}

// archivedTenant is a tenant of the catalog, with its parts in packs.
type archivedTenant struct {
	*metadatapb.Tenant
	chained groupstate.Progress
	packed  []archive.Part
}

// runConcurrently calls work for the items, until one call fails.
func runConcurrently[Item any](ctx context.Context, limit int, items []Item, work func(Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		if groupContext.Err() == nil {
			group.Go(func() error { return work(item) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (s *Source) loadTenants(ctx context.Context) (tenants []*archivedTenant, err error) {
	tenantsByID := map[uint64]*archivedTenant{}
	for _, tenant := range s.Catalog.Tenants {
		tenantsByID[tenant.Id] = &archivedTenant{Tenant: tenant}
		tenants = append(tenants, tenantsByID[tenant.Id])
	}
	// Most parts of the packs are in the chains too, and all of them might not fit in memory.
	err = runConcurrently(ctx, manifestRequestCount, tenants, func(tenant *archivedTenant) error {
		tenant.chained, _ = s.archive.FindChained(tenant.Tenant) // The tenant's restore reports the error.
		return nil
	})
	packNames, listErr := s.archive.ListAllPacks()
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return tenants, runConcurrently(ctx, manifestRequestCount, packNames, func(name string) error {
		parts, err := s.archive.ReadParts(name)
		mutex.Lock()
		defer mutex.Unlock()
		for _, part := range parts {
			if tenant := tenantsByID[part.TenantId]; tenant != nil && !tenant.chained.Covers(part.DecodeLog()) {
				tenant.packed = append(tenant.packed, part)
			}
		}
		return err
	})
}

// encodeEntry returns the catalog's entry of tenant, with the origin that the restored tenant gets.
func (s *Source) encodeEntry(tenant *metadatapb.Tenant) ([]byte, error) {
	entry := tenant.CloneVT()
	entry.Origin = &metadatapb.Origin{ArchiveId: s.ID, TenantId: tenant.Id, HashSecret: s.Catalog.HashSecret,
		HashTenantId: tenant.Id}
	if earlier := tenant.Origin; earlier != nil {
		entry.Origin.HashSecret, entry.Origin.HashTenantId = earlier.HashSecret, earlier.HashTenantId
	}
	return entry.MarshalVT()
}
