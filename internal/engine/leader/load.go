package leader

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

// LogLoad is what one tenant's log asks of its replicas.
type LogLoad struct {
	LogID       uint64
	Rate        uint64 // Point cost per second.
	StoredBytes uint64
}

// maxEventLoadCount is the most logs that one event of ListLoads visits, at up to 1 µs each.
const maxEventLoadCount = 256

// ListLoads describes the active logs, over several events, or passes done nil if the leadership ends meanwhile.
// A flood takes whatever capacity is left on any node, so a throttled tenant counts only up to its guaranteed rate or
// the group's median rate. For the same reason bulk appends do not count.
func (leadership *Leadership) ListLoads(done func([]LogLoad)) {
	s, logIDs := leadership.set, leadership.state.ListLogIDs()
	loads, guaranteedRates := make([]LogLoad, 0, len(logIDs)), map[int]uint64{} // Of the throttled tenants, by index.
	var continueList func()
	continueList = func() {
		if s.findLeadership(leadership.groupID) != leadership {
			done(nil)
			return
		}
		now, visitCount := s.loop.Now(), min(len(logIDs), maxEventLoadCount)
		for _, logID := range logIDs[:visitCount] {
			log := leadership.state.Logs[logID]
			if log == nil || log.Phase != groupstate.Active {
				continue
			}
			load := LogLoad{LogID: logID, StoredBytes: log.GetLocalBytes()}
			if t := leadership.tenantsByLog[logID]; t != nil {
				load.Rate = uint64(t.usage.pointRate.Get(now))
				if meter := &t.usage.meter; load.Rate > meter.GuaranteedRate && meter.FindConditions().Throttled {
					guaranteedRates[len(loads)] = meter.GuaranteedRate
				}
			}
			loads = append(loads, load)
		}
		if logIDs = logIDs[visitCount:]; len(logIDs) > 0 {
			s.loop.Post(continueList)
			return
		}
		limitThrottledRates(loads, guaranteedRates)
		done(loads)
	}
	continueList()
}

func limitThrottledRates(loads []LogLoad, guaranteedRates map[int]uint64) {
	if len(guaranteedRates) == 0 {
		return
	}
	rates := make([]uint64, len(loads))
	for index, load := range loads {
		rates[index] = load.Rate
	}
	slices.Sort(rates)
	for index, guaranteedRate := range guaranteedRates {
		loads[index].Rate = min(loads[index].Rate, max(guaranteedRate, rates[(len(rates)-1)/2]))
	}
}
