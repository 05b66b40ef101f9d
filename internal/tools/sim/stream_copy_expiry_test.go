package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// decodeRequest returns nil unless frame has a request.
func decodeRequest(frame []byte) *peerpb.Request {
	if envelope := (&peerpb.Envelope{}); frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil {
		return envelope.Request
	}
	return nil
}

// storeVersions gives each stream versionCount versions.
func (s *script) storeVersions(versionCount int) {
	s.settings.hasStreams = true
	for range versionCount {
		s.appendToStreams(streamNameCount, 10)
	}
}

// expireDuringFetch calls startCopy after the key retention, and delays the first request of receivers that isSelected accepts.
// Before it arrives, the tenant is trimmed and the entries of its streams expire.
func (s *script) expireDuringFetch(receivers []*machine, startCopy func(), isSelected func(*peerpb.Request) bool) {
	const fetchDelay = 8 * time.Second
	var delayedLink *link
	for _, m := range receivers {
		for _, other := range s.machines {
			link := s.getLink(m.id, other.id)
			link.dropsFrame = func(_ transport.Class, frame []byte) bool {
				if delayedLink == nil && isSelected(decodeRequest(frame)) {
					delayedLink, link.extraDelay = link, fetchDelay
				}
				return false
			}
		}
	}
	s.skipIdleTime(26 * time.Hour)
	s.advance(5 * time.Second)
	startCopy()
	s.waitFor("the fetch", func() bool { return delayedLink != nil })
	arrivalTime, source := s.now+fetchDelay, s.getTenantLeader()
	delayedLink.extraDelay = 0
	s.sendTrim(routeTo(source), s.tenant, s.tenant.endOffset, (&answer{script: s}).setResult)
	s.waitFor("the expiry", func() bool {
		log := source.findLog(scriptGroupID, s.metadata.GetTenant(s.tenant.id).LogId)
		return log.Start.Offset > 0 && log.GetExpiryHorizon() > log.Start.PreviousCommitTime
	})
	s.assertTrue(s.now < arrivalTime, "the entries expire at %v, expected before the fetch arrives at %v", s.now, arrivalTime)
}

// isLaterStreamsFetch reports whether request has the cursor of a page of streams after the first.
func isLaterStreamsFetch(request *peerpb.Request) bool {
	return request.GetMethod() == peerpb.Request_FETCH_KEYS && len(request.Data) > 1
}

// The survivor has skipped the trimmed records, and lacks the Raft entry with their floors.
func TestRecoveryRepeatsNoVersionThatExpiresDuringTheCopyOfASnapshot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		versionCount       int
		checkpointInterval time.Duration
		isSelected         func(*peerpb.Request) bool
	}{
		"between two pages": {150, time.Second, isLaterStreamsFetch},
		"before the floors are flushed": {1, time.Minute, func(request *peerpb.Request) bool {
			return request.GetMethod() == peerpb.Request_FETCH_KEY_BATCH && request.GroupId == scriptGroupID
		}},
	} {
		t.Run(name, func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.storage.CheckpointInterval = c.checkpointInterval
			runScriptWith(t, sizes, func(s *script) {
				s.storeVersions(c.versionCount)
				s.c.eraseDisk()
				s.compactLogs(s.a, s.b)
				s.expireDuringFetch([]*machine{s.c}, s.c.restartNode, c.isSelected)
				logID := s.metadata.GetTenant(s.tenant.id).LogId
				s.waitFor("the skip of the trimmed appends", func() bool { return s.c.process.getStartOffset(logID) > 0 })
				s.c.setIsolated(true)
				s.advance(7 * time.Second)
				s.loseAllButC()
				s.appendToStreams(streamNameCount, 10)
			})
		})
	}
}

// A recovery of the source can continue from the target as soon as that has skipped the trimmed records.
func TestTargetOfAMoveSkipsNoVersionThatExpiresDuringItsCopy(t *testing.T) {
	runTargetScript(t, func(s *script, _ *machine, targets []*machine) {
		s.storeVersions(60)
		s.expireDuringFetch(targets, func() { s.startMove(targetGroupID) }, isLaterStreamsFetch)
		logID, target := s.metadata.GetTenant(s.tenant.id).TargetLogId, s.findLeader(targetGroupID).process
		s.waitFor("the skip of the trimmed appends", func() bool { return target.getEndOffset(logID) == s.tenant.endOffset })
		s.dropRequests(targets, peerpb.Request_PREPARE_MOVE, peerpb.Request_FETCH_KEYS)
		s.advance(time.Second)
		completeCount := 0
		target.engine.FindShard(targetGroupID).GetLoop().Post(func() {
			for index := range streamNameCount {
				query := keyindex.StreamQuery{LogID: logID, Stream: s.tenant.hashStream(formatStreamName(index)), EndOffset: math.MaxUint32, StartDeadline: math.MaxInt64}
				target.getGroupStore(targetGroupID).Keys.FindStreamVersion(query, func(version uint64, _ int, _ error) {
					if version == uint64(len(s.tenant.streams[formatStreamName(index)])) {
						completeCount++
					}
				})
			}
		})
		s.advance(time.Second)
		s.assertTrue(completeCount == streamNameCount, "streams with their version = %d, expected %d", completeCount, streamNameCount)
		s.healNetwork()
		s.waitFor("the move", func() bool { return s.isTenantInGroup(targetGroupID) })
		s.appendToStreams(streamNameCount, 10)
	})
}

// Otherwise a copy that lasts longer than the time between renewals would never end.
func TestSnapshotAfterAnExpiryRepeatsNoCopiedPage(t *testing.T) {
	runScript(t, func(s *script) {
		s.storeVersions(150)
		s.c.eraseDisk()
		s.compactLogs(s.a, s.b)
		s.expireDuringFetch([]*machine{s.c}, s.c.restartNode, isLaterStreamsFetch)
		var sinceTimes []int64
		lastTime := s.tenant.appends[len(s.tenant.appends)-1].CommitTime
		for _, source := range []*machine{s.a, s.b} {
			s.getLink(s.c.id, source.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
				if request := decodeRequest(frame); request.GetMethod() == peerpb.Request_FETCH_KEY_BATCH {
					reader := codec.NewReader(request.Data)
					reader.ReadUvarint()
					sinceTimes = append(sinceTimes, int64(reader.ReadUvarint()))
				}
				return false
			}
		}
		s.waitFor("the snapshot", func() bool { return s.c.getReplicaReport().AppliedIndex > 0 })
		s.assertTrue(slices.Equal(sinceTimes, []int64{lastTime}), "later fetches start at the times %d, expected one at %d", sinceTimes, lastTime)
	})
}
