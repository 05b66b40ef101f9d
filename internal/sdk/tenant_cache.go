package sdk

import (
	"maps"
	"strings"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/platform/fairpool"
)

// maxCachedTenants bounds the route cache, which is emptied when it is full.
const maxCachedTenants = 1 << 20

// tenantCache holds the tenants by name. Every method except peekTenant requires Client.mutex.
// A sync.Map has slower lookups. See journal/sdk-batching.md.
type tenantCache struct {
	pointBuffer, uploadBuffer *fairpool.Pool

	tenants map[string]*tenant
	// snapshot is an immutable copy of tenants. It is replaced after len(tenants) misses, which amortizes the copy.
	snapshot atomic.Pointer[map[string]*tenant]
	// sole is the tenant of a cache that has only one. Its lookup has three cache misses fewer.
	sole      atomic.Pointer[tenant]
	missCount int
}

// peekTenant returns nil or a tenant that is, or recently was, in the cache.
func (c *tenantCache) peekTenant(name string) *tenant {
	if sole := c.sole.Load(); sole != nil && sole.name == name {
		return sole
	}
	if snapshot := c.snapshot.Load(); snapshot != nil {
		return (*snapshot)[name]
	}
	return nil
}

// getTenant returns the cached tenant, which it adds if there is none.
func (c *tenantCache) getTenant(name string) *tenant {
	cached := c.tenants[name]
	switch {
	case cached == nil:
		if c.tenants == nil || len(c.tenants) >= maxCachedTenants {
			c.tenants = map[string]*tenant{}
			c.snapshot.Store(nil)
		}
		cached = &tenant{name: strings.Clone(name), resolveTime: -minResolveInterval}
		cached.pointBuffer.Pool, cached.uploadBuffer.Pool = c.pointBuffer, c.uploadBuffer
		c.tenants[cached.name] = cached
		if c.sole.Store(nil); len(c.tenants) == 1 {
			c.sole.Store(cached)
		}
	case cached != c.peekTenant(name):
		if c.missCount++; c.missCount >= len(c.tenants) {
			c.snapshot.Store(new(maps.Clone(c.tenants)))
			c.missCount = 0
		}
	}
	return cached
}

// removeTenant removes a tenant that has no route, unless it has been replaced.
func (c *tenantCache) removeTenant(removed *tenant) {
	if c.tenants[removed.name] == removed {
		delete(c.tenants, removed.name)
	}
	removed.lastStream.Store(nil) // So that appends which find it in snapshot call getTenant.
}
