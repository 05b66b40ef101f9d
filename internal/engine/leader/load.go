package leader

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// LogLoad is what one tenant's log asks of its replicas.
type LogLoad struct {
	LogID       uint64
	Rate        uint64 // Point cost per second.
	StoredBytes uint64
}

// ListLoads describes the active logs. A flood takes whatever capacity is left on any node, so a throttled tenant
// counts only up to its guaranteed rate or the group's median rate. For the same reason bulk appends do not count.
func (leadership *Leadership) ListLoads(now time.Duration) (loads []LogLoad) {
	var rates []uint64
	for _, logID := range leadership.state.ListLogIDs() {
		log := leadership.state.Logs[logID]
		if log.Phase != groupstate.Active {
			continue
		}
		load := LogLoad{LogID: logID, StoredBytes: log.GetLocalBytes()}
		if t := leadership.tenantsByLog[logID]; t != nil {
			load.Rate = uint64(t.usage.pointRate.Get(now))
		}
		loads, rates = append(loads, load), append(rates, load.Rate)
	}
	slices.Sort(rates)
	for index, load := range loads {
		t, medianRate := leadership.tenantsByLog[load.LogID], rates[(len(rates)-1)/2]
		if load.Rate > medianRate && t.usage.meter.FindConditions().Throttled {
			loads[index].Rate = min(load.Rate, max(t.usage.meter.GuaranteedRate, medianRate))
		}
	}
	return loads
}
