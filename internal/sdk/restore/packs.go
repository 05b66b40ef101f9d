package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// manifestRequestCount is the number of concurrent requests for manifests.
const manifestRequestCount = 32

// packIndex has the parts of the selected tenants in packs.
type packIndex struct {
	// heads has each selected tenant's last segment before the first listing, or the zero value. It is then immutable.
	heads map[uint64]archive.Part
	// ends is the result of ReadLogEnds before that, or nil if the restore accepts an incomplete copy.
	ends map[uint64][]archive.LogEnd

	refreshMutex sync.Mutex
	readNames    map[string]bool

	mutex   sync.Mutex
	parts   map[uint64][]archive.Part // By tenant ID.
	damaged map[string]error          // By name.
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

// loadPacks must precede findState.
func (s *Source) loadPacks(ctx context.Context) error {
	index := &s.packs
	if !s.acceptsUnverifiedCopy {
		var err error
		if index.ends, err = retryRequest(s.archive.ReadLogEnds); errors.Is(err, archive.ErrCorrupt) {
			return fmt.Errorf("%w: without it a restore cannot tell whether the newest objects are missing, and needs --accept-unverified-copy", err)
		} else if err != nil {
			return err
		}
	}
	index.heads, index.readNames = map[uint64]archive.Part{}, map[string]bool{}
	index.parts, index.damaged = map[uint64][]archive.Part{}, map[string]error{}
	// Most parts of the packs are in the chains too, and all of them might not fit in memory.
	if err := runConcurrently(ctx, manifestRequestCount, s.tenants, func(tenant *archivedTenant) error {
		var head archive.Part
		if s.recoveryCount == 0 && tenant.current != nil {
			head, _ = s.archive.FindHead(tenant.current) // The tenant's restore reports the error.
		}
		index.mutex.Lock()
		defer index.mutex.Unlock()
		index.heads[tenant.current.GetId()] = head
		for _, lost := range tenant.lost {
			index.heads[lost.Id] = archive.Part{}
		}
		return nil
	}); err != nil {
		return err
	}
	return s.refreshPacks(ctx)
}

// refreshPacks reads the new packs, and forgets the deleted ones. A running cluster deletes a pack once segments or a
// copy have its content. A listing can miss both the pack and its copy, but the next one then has the copy.
func (s *Source) refreshPacks(ctx context.Context) error {
	index := &s.packs
	index.refreshMutex.Lock()
	defer index.refreshMutex.Unlock()
	for listingCount := 1; ; listingCount++ {
		names, err := retryRequest(s.archive.ListAllPacks)
		if err != nil {
			return err
		}
		unreadNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return index.readNames[name] })
		hasDeletedPack, err := s.readPacks(ctx, unreadNames)
		if err != nil {
			return err
		}
		index.readNames = make(map[string]bool, len(names))
		for _, name := range names {
			index.readNames[name] = true
		}
		if listingCount > 1 && !hasDeletedPack {
			return nil
		}
	}
}

func (s *Source) readPacks(ctx context.Context, names []string) (hasDeletedPack bool, err error) {
	index := &s.packs
	err = runConcurrently(ctx, manifestRequestCount, names, func(name string) error {
		parts, err := retryRequest(func() ([]archive.Part, error) { return s.archive.ReadParts(name) })
		index.mutex.Lock()
		defer index.mutex.Unlock()
		if errors.Is(err, archive.ErrCorrupt) {
			index.damaged[name] = err
			return nil
		}
		hasDeletedPack = hasDeletedPack || len(parts) == 0
		for _, part := range parts {
			if head, isSelected := index.heads[part.TenantId]; isSelected && !head.Covers(part) {
				index.parts[part.TenantId] = append(index.parts[part.TenantId], part)
			}
		}
		return err
	})
	return hasDeletedPack, err
}

// replaceDeletedPacks follows a missing object of a tenant, which can be a pack that has been copied.
func (s *Source) replaceDeletedPacks(ctx context.Context, tenantID uint64) error {
	if err := s.refreshPacks(ctx); err != nil {
		return err
	}
	index := &s.packs
	index.refreshMutex.Lock()
	defer index.refreshMutex.Unlock()
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.parts[tenantID] = slices.DeleteFunc(slices.Clone(index.parts[tenantID]),
		func(part archive.Part) bool { return !index.readNames[part.ObjectName] })
	return nil
}

// listParts returns the parts of tenant, or the error of a damaged pack that can have one.
func (index *packIndex) listParts(tenant *metadatapb.Tenant) ([]archive.Part, error) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(index.damaged)) {
		if archive.MayBeInPack(tenant, name) {
			return nil, index.damaged[name]
		}
	}
	return slices.Clip(index.parts[tenant.Id]), nil
}
