package leader

import (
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

// tenantScan ranks the tenants that were led at its start, over several rounds of the loop.
type tenantScan struct {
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
	scan := &tenantScan{waiters: []func(){done}}
	for _, leadership := range s.leaderships {
		scan.unvisited = append(scan.unvisited, leadership.tenants...)
	}
	s.statistics.scan = scan
	s.continueScan()
}

func (s *Set) continueScan() {
	scan, now := s.statistics.scan, s.loop.Now()
	visitCount := min(len(scan.unvisited), maxRankedPerRound)
	for _, t := range scan.unvisited[:visitCount] {
		if t.closed == nil {
			scan.addTenant(t, now)
		}
	}
	if scan.unvisited = scan.unvisited[visitCount:]; len(scan.unvisited) > 0 {
		s.loop.Post(s.continueScan)
		return
	}
	s.statistics.scan, s.statistics.rankedTenants = nil, scan.describeHighest(now)
	s.statistics.tenantCounts = &fairlogv1.TenantCounts{
		Total: scan.tenantCount, MissedTarget: scan.missingTarget.tenantCount,
		OverQuota: scan.overQuota.tenantCount, Throttled: scan.throttled.tenantCount,
	}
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

// describeHighest lists each tenant of the rankings once, unless it has left this leader during the scan.
func (scan *tenantScan) describeHighest(now time.Duration) (usages []*fairlogv1.TenantUsage) {
	isListed := map[*tenant]bool{}
	all := slices.Concat(scan.busy.highest, scan.throttled.highest, scan.overQuota.highest, scan.missingTarget.highest)
	for _, ranked := range all {
		if t := ranked.tenant; t.closed == nil && !isListed[t] {
			isListed[t] = true
			usages = append(usages, t.describeUsage(now))
		}
	}
	return usages
}
