package leader

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// reportedTenantCount is the length of each ranking of tenants in a report.
	reportedTenantCount = 10
	// maxRankedPerRound bounds the tenants that a scan visits in one round of the loop. Each takes 0.6 to 2.7 µs.
	maxRankedPerRound = 32
)

// ranking counts tenants, and keeps the reportedTenantCount with the highest scores.
type ranking struct {
	tenantCount uint32
	highest     []rankedTenant // By descending score.
}

type rankedTenant struct {
	tenant *tenant
	score  float64
}

func (r *ranking) addTenant(t *tenant, score float64) {
	r.tenantCount++
	index := len(r.highest)
	for index > 0 && r.highest[index-1].score < score {
		index--
	}
	r.highest = slices.Insert(r.highest, index, rankedTenant{t, score})
	r.highest = r.highest[:min(len(r.highest), reportedTenantCount)]
}

// tenantScan ranks the tenants of the groups that were led at its start, over several rounds of the loop.
type tenantScan struct {
	leaderships                               []*Leadership // Those after the one of unvisited.
	unvisited                                 []*tenant
	tenantCount                               uint32
	busy, throttled, overQuota, missingTarget ranking
	waiters                                   []func()
}

// RankTenants implements nodeapi.Shard.
func (s *Set) RankTenants(done func()) {
	if scan := s.statistics.scan; scan != nil {
		scan.waiters = append(scan.waiters, done)
		return
	}
	s.statistics.scan = &tenantScan{leaderships: slices.Clone(s.leaderships), waiters: []func(){done}}
	s.continueScan()
}

func (s *Set) continueScan() {
	scan, now := s.statistics.scan, s.loop.Now()
	for ; len(scan.unvisited) < maxRankedPerRound && len(scan.leaderships) > 0; scan.leaderships = scan.leaderships[1:] {
		scan.unvisited = slices.Concat(scan.unvisited, scan.leaderships[0].tenants)
	}
	visitCount := min(len(scan.unvisited), maxRankedPerRound)
	for _, t := range scan.unvisited[:visitCount] {
		if t.closed == nil {
			scan.addTenant(t, now)
		}
	}
	if scan.unvisited = scan.unvisited[visitCount:]; len(scan.unvisited)+len(scan.leaderships) > 0 {
		s.loop.Post(s.continueScan)
		return
	}
	s.statistics.scan, s.statistics.lastScan = nil, scan.getResult(now)
	for _, done := range scan.waiters {
		done()
	}
}

func (scan *tenantScan) addTenant(t *tenant, now time.Duration) {
	scan.tenantCount++
	rate := t.usage.pointRate.Get(now) + t.usage.bulkRate.Get(now)
	if rate >= 1 {
		scan.busy.addTenant(t, rate)
	}
	conditions := t.usage.meter.FindConditions()
	if conditions.Throttled {
		scan.throttled.addTenant(t, rate)
	}
	if conditions.OverQuota {
		scan.overQuota.addTenant(t, rate)
	}
	if conditions.MissedTarget {
		scan.missingTarget.addTenant(t, t.usage.meter.FindRecentP99().Seconds())
	}
}

// scanResult is a finished tenantScan. Reports share it, so it is never modified.
type scanResult struct {
	totalCount, missedTargetCount, overQuotaCount, throttledCount uint32

	rankings [4][]rankedUsage
}

type rankedUsage struct {
	usage *fairlogv1.TenantUsage
	score float64
}

// getResult omits the tenants that have left this leader during the scan.
func (scan *tenantScan) getResult(now time.Duration) *scanResult {
	result := &scanResult{
		totalCount: scan.tenantCount, missedTargetCount: scan.missingTarget.tenantCount,
		overQuotaCount: scan.overQuota.tenantCount, throttledCount: scan.throttled.tenantCount,
	}
	for index, r := range [len(result.rankings)]ranking{scan.busy, scan.throttled, scan.overQuota, scan.missingTarget} {
		for _, ranked := range r.highest {
			if ranked.tenant.closed == nil {
				result.rankings[index] = append(result.rankings[index], rankedUsage{ranked.tenant.describeUsage(now), ranked.score})
			}
		}
	}
	return result
}

// mergeScans lists once each tenant that is among the reportedTenantCount highest of a ranking in all results.
func mergeScans(results []*scanResult) (usages []*fairlogv1.TenantUsage, counts *fairlogv1.TenantCounts) {
	if len(results) == 0 {
		return nil, nil
	}
	var merged scanResult
	counts = &fairlogv1.TenantCounts{}
	for _, result := range results {
		counts.Total += result.totalCount
		counts.MissedTarget += result.missedTargetCount
		counts.OverQuota += result.overQuotaCount
		counts.Throttled += result.throttledCount
		for index, highest := range result.rankings {
			merged.rankings[index] = append(merged.rankings[index], highest...)
		}
	}
	isListed := map[string]bool{}
	for _, highest := range merged.rankings {
		slices.SortStableFunc(highest, func(a, b rankedUsage) int { return cmp.Compare(b.score, a.score) })
		for _, ranked := range highest[:min(len(highest), reportedTenantCount)] {
			if !isListed[ranked.usage.Tenant] {
				isListed[ranked.usage.Tenant] = true
				usages = append(usages, ranked.usage)
			}
		}
	}
	return usages, counts
}
