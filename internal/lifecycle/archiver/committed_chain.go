package archiver

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// The bucket does not show whether an entry names a tenant's newest segment. If none does, the chain can continue with
// shorter ones. So the packs of a tenant that has moved stay until its group reports their content as chained.

const (
	describeLogTimeout  = time.Second
	maxDescribeLogCount = 8 // Concurrent requests of one group.
)

// committedChain is the applied state of a chain in another group. The zero value has nothing.
type committedChain struct {
	logEpoch uint64 // Of its head.
	chained  groupstate.Progress
}

// limitProgress returns what both c and head have. A recovery can have discarded the segments of an earlier epoch.
func (c committedChain) limitProgress(tenant *metadatapb.Tenant, head groupstate.Progress) groupstate.Progress {
	if c.logEpoch != metadata.GetLogEpoch(tenant) {
		return groupstate.Progress{}
	}
	head.End.Offset, head.KeyTime = min(head.End.Offset, c.chained.End.Offset), min(head.KeyTime, c.chained.KeyTime)
	head.StartOffset, head.KeyHorizon = min(head.StartOffset, c.chained.StartOffset), min(head.KeyHorizon, c.chained.KeyHorizon)
	return head
}

// fetchCommittedChains passes done the chains of tenantIDs. It omits the rest of a group after a failure.
func (g *Group) fetchCommittedChains(tenantIDs []uint64, done func(map[uint64]committedChain)) {
	config, chains, hasFailed, runningCount := &g.service.config, map[uint64]committedChain{}, map[uint32]bool{}, maxDescribeLogCount
	var fetchNext func()
	fetchNext = func() {
		for len(tenantIDs) > 0 && !g.hasEnded {
			tenant := config.Metadata.GetTenant(tenantIDs[0])
			if tenantIDs = tenantIDs[1:]; tenant == nil || hasFailed[tenant.GroupId] {
				continue
			}
			request := &peerpb.Request{Method: peerpb.Request_DESCRIBE_LOG, GroupId: tenant.GroupId, LogId: tenant.LogId}
			config.Host.CallLeader(request, config.Loop.Now()+describeLogTimeout, func(_ uint32, response *peerpb.Response) {
				log, err := groupstate.DecodeLog(response.Log, nil)
				if state := log.GetArchive(); response.Failure != nil {
					hasFailed[tenant.GroupId] = true
				} else if err == nil {
					chains[tenant.Id] = committedChain{state.Head.LogEpoch, state.Chained}
				}
				fetchNext()
			})
			return
		}
		if runningCount--; runningCount == 0 {
			done(chains)
		}
	}
	for range maxDescribeLogCount {
		fetchNext()
	}
}
