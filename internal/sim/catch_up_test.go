package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/node/peerpb"
	"github.com/hollowmere/fairlog/internal/transport"
)

const abandonedReplayLog = "log: a follower lags by more than its group retains, and gets a snapshot"

// startSteadyWrites sends 20 MB/s to a new tenant, until finishRun.
func (s *script) startSteadyWrites(retentionBytes uint64) {
	l, t := &load{}, s.addTenant(&fairlogv1.CreateTenantRequest{RetentionBytes: retentionBytes})
	s.workload.isRunning = true
	s.repeat(2*time.Millisecond, func() {
		if s.workload.isRunning {
			s.sendLoadWrite(l, s.newWrite(t, 1, 40_000), func() {})
		}
	})
}

func TestFollowerGetsASnapshotOnlyIfItLagsByMoreThanIsRetained(t *testing.T) {
	for name, retentionBytes := range map[string]uint64{"short retention": 2 << 20, "no retention": 0} {
		t.Run(name, func(t *testing.T) {
			runLoadScript(t, func(s *script) {
				s.startSteadyWrites(retentionBytes)
				s.c.disk.isStalled = true
				s.advance(5 * time.Second)
				s.c.disk.isStalled = false
				s.waitFor("the catch-up", func() bool {
					return s.c.getReplicaReport().AppliedIndex+10 > s.waitForLeader().getReplicaReport().AppliedIndex
				})
				abandonedCount, snapshotCount := s.counts[abandonedReplayLog], s.counts["log: copied a snapshot"]
				s.assertTrue(abandonedCount == min(int(retentionBytes), 1) && snapshotCount >= abandonedCount,
					"abandonedCount = %d and snapshotCount = %d with retentionBytes = %d", abandonedCount, snapshotCount, retentionBytes)
			})
		})
	}
}

func TestNextSnapshotWaitsForACopyOnlyUntilATimeout(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 4
	runScriptWith(t, sizes, func(s *script) {
		for groupID := uint32(2); groupID <= 4; groupID++ {
			s.createTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
			s.waitFor("the tenant", func() bool { return len(s.model.tenants) == int(groupID) })
			s.store(s.newWrite(s.model.tenants[groupID-1], 1, 1000))
		}
		var gaps []time.Duration // From a source's first fetch to the first one of each further group.
		isDropping := true
		for _, source := range []*machine{s.a, s.b} {
			var firstFetchTime time.Duration
			isFetched := map[uint32]bool{}
			s.getLink(s.c.id, source.id).dropsFrame = func(class transport.Class, frame []byte) bool {
				envelope := &peerpb.Envelope{}
				if class != transport.Bulk || envelope.UnmarshalVT(frame[1:]) != nil || envelope.GetRequest().GetMethod() != peerpb.Request_FETCH_RECORDS {
					return false
				}
				if len(isFetched) == 0 {
					firstFetchTime = s.now
				} else if !isFetched[envelope.Request.GroupId] {
					gaps = append(gaps, s.now-firstFetchTime)
				}
				isFetched[envelope.Request.GroupId] = true
				return isDropping
			}
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("a second copy from one source", func() bool { return len(gaps) > 0 })
		s.assertTrue(gaps[0] > 2*time.Second && gaps[0] < 4*time.Second, "the second copy began %v after the first, expected about 3s", gaps[0])
		isDropping = false
	})
}
