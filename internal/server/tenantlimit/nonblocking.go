package tenantlimit

// HasDebt reports whether AwaitWork would wait.
func (a *Account) HasDebt() bool {
	return !a.IsShared() && (a.meter.waiterCount.Load() > 0 || a.meter.getDelay() > 0)
}
