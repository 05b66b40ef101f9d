package tenantlimit

import "time"

// largePageMemoryTime exceeds the debt that a tenant's concurrent reads can leave.
const largePageMemoryTime = 10 * time.Second

// RecordLargePage makes HasReadLargePage true for largePageMemoryTime.
func (a *Account) RecordLargePage() {
	a.largePageDeadline.Store(int64(ReadClock() + largePageMemoryTime))
}

// HasReadLargePage predicts whether the tenant's next page is large.
func (a *Account) HasReadLargePage() bool { return int64(ReadClock()) < a.largePageDeadline.Load() }
