package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// findArchivedFences returns the acknowledged fence tokens of t's unstored keys that a restore would keep.
// It returns none if an object is unreadable.
func (s *simulation) findArchivedFences(t *tenant) map[*key]uint64 {
	if s.getArchiveID() == "" {
		return nil
	}
	v, commitTimes := s.openBucketView(), map[keyindex.Hash]int64{}
	history, err := v.archive.FindHistory(s.metadata.GetTenant(t.id), v.packed[t.id])
	if err != nil {
		return nil
	}
	addFence := func(hash keyindex.Hash, value keyindex.Value) bool {
		if value.IsFence() {
			commitTimes[hash] = max(commitTimes[hash], value.CommitTime)
		}
		return false
	}
	for block, err := range history.IterateBlocks(0) {
		var page []byte
		if err == nil && block.Start == nil {
			page, err = v.archive.ReadKeyPage(block)
		}
		if err == nil && page != nil {
			_, _, err = keyindex.FilterPage(page, addFence)
		}
		if err != nil {
			return nil
		}
	}
	tokens := map[*key]uint64{}
	for _, k := range t.keys {
		if token := min(k.fenceToken, uint64(commitTimes[t.hashKey(k)])); token != 0 && k.stored == nil {
			tokens[k] = token
		}
	}
	return tokens
}

// Under load, nearly every segment has appends, and nearly every fenced key is stored at once. This tenant is mostly idle.
func TestRepeatedRecoveriesWithArchivedFences(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sizes := makeScriptSettings()
			sizes.archive = archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
			s := &script{simulation: newSimulation(newRandom(seed), sizes, getTraceWriter()), t: t}
			if err := s.runScenario(s.runRepeatedRecoveries); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (s *script) runRepeatedRecoveries() {
	s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
	s.appendRecords(1)
	var writes []*write
	for range 3 {
		writes = s.changeKeysRandomly(writes)
		s.waitUntil(checkProgress, progressTimeout, s.findUnfinishedWork)
		s.advance(10 * time.Second)
		order := s.random.Perm(3)
		s.a, s.b, s.c = s.machines[order[0]], s.machines[order[1]], s.machines[order[2]]
		if uncommitted := s.isolateSurvivorRandomly(); uncommitted != nil {
			if writes = append(writes, uncommitted); s.drawChance(0.7) {
				s.resolveKey(uncommitted, s.c)
			}
		}
		writes = s.changeKeysRandomly(writes, s.c)
		s.loseAllButC()
		for _, w := range writes { // The model checks that a stored key is a duplicate, and that a fenced one is refused.
			result := s.submitTo(s.waitForLeader(), w)
			s.waitFor("the answer", func() bool { return result.isDone })
		}
	}
	s.finishRun()
}

// isolateSurvivorRandomly isolates c as a follower or as the leader. It returns the write that only c has, if any.
func (s *script) isolateSurvivorRandomly() (uncommitted *write) {
	isLeader := s.drawChance(0.7)
	if isLeader {
		s.moveLeader(s.c)
		s.advance(time.Second)
	}
	if isLeader && s.drawChance(0.5) { // c does not learn of this commit.
		s.dropMessages(s.a, raftpb.MsgAppResp)
		s.dropMessages(s.b, raftpb.MsgAppResp)
		s.submitTo(s.c, s.newPayment())
		s.advance(20 * time.Millisecond)
		s.healNetwork()
	}
	if s.c.setIsolated(true); isLeader && s.drawChance(0.8) {
		uncommitted = s.newPayment()
		s.submitTo(s.c, uncommitted)
	}
	s.advance(3 * time.Second)
	return uncommitted
}

// changeKeysRandomly stores, fences and trims, and appends the new writes to writes. The changes reach no object, a pack or a segment.
func (s *script) changeKeysRandomly(writes []*write, excluded ...*machine) []*write {
	for range s.random.IntN(3) {
		w := s.newWrite(s.tenant, 1, drawElement(s.random, 10, objectBytes))
		switch s.random.IntN(5) {
		case 0, 1:
			s.store(w)
		case 2, 3:
			s.resolveKey(w, excluded...)
		default:
			s.trimAt(s.waitForLeader(excluded...), s.tenant.endOffset).expectSuccess()
		}
		writes = append(writes, w)
	}
	s.advance(time.Duration(drawElement(s.random, 0, 10, 300, 300, 300)) * archiveInterval)
	return writes
}

func (s *script) resolveKey(w *write, excluded ...*machine) {
	isDone := false
	s.sendKeyQuery(routeTo(s.waitForLeader(excluded...)), s.tenant, w.key, true, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) { isDone = true })
	s.waitFor("the resolution", func() bool { return isDone })
}
