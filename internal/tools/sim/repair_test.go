package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// storeColdAppends stores two payments, and then enough to evict them from every cache and WAL tail.
func (s *script) storeColdAppends() (first, second *write) {
	first, second = s.newPayment(), s.newPayment()
	s.store(first)
	s.store(second)
	s.store(s.newWrite(s.tenant, 20, 60000))
	if s.advance(3 * time.Second); s.settings.storage.Logs.CompactionAge == 0 {
		s.advance(40 * time.Second) // Until their run is sorted.
	}
	return first, second
}

// flipStoredAppend flips a bit in the envelope of each copy of stored in a directory of m.
func (s *script) flipStoredAppend(m *machine, directory string, stored *storedAppend) (copyCount int) {
	memory := m.disk.memory
	pattern := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(stored.CommitTime)), stored.Digest)
	for _, path := range memory.ListFiles(directory) {
		memory.SetHook(nil)
		content, err := vfs.ReadFile(memory, path)
		mustSucceed(err)
		memory.SetHook(m.disk.delayOperation)
		if offset := bytes.Index(content, pattern); offset >= 0 {
			m.damageFile(path, flippedBit, int64(offset))
			copyCount++
		}
	}
	m.isDamaged = false // So that the recovery check fails a quarantine.
	return copyCount
}

func (s *script) damageAppend(m *machine, w *write) {
	s.assertTrue(s.flipStoredAppend(m, dataDirectory, w.key.stored) > 0, "node %d has no copy of key %s", m.id, w.key.name)
}

func (m *machine) getDiskReport() *fairlogv1.DiskReport { return m.process.engine.GetReport().Disk }

func (s *script) waitForRepairs(m *machine, expectedCount uint64) {
	s.waitFor("the repairs", func() bool {
		return m.getDiskReport().RepairedAppendCount == expectedCount && m.getDiskReport().DamagedAppendCount == 0
	})
}

func (s *script) readAppend(m *machine, w *write) *answer {
	return s.readFrom(m, nodeapi.ReadRequest{Offset: w.key.stored.FirstOffset, MaxBytes: 1 << 20})
}

func TestDamagedAppendsOnTwoNodesAreRepairedWithoutTheThird(t *testing.T) {
	runScript(t, func(s *script) {
		first, second := s.storeColdAppends()
		s.c.stopNode(false)
		s.damageAppend(s.a, first)
		s.damageAppend(s.b, second)
		s.b.process.crash(true)
		s.waitFor("the restart", func() bool { return s.b.process.isServing() })
		s.requestConfirmation(s.b, false).expectSuccess()
		s.waitFor("the clearance", s.b.isReadyInAllGroups)
		for _, damaged := range []struct {
			m, source *machine
			w         *write
		}{{s.a, s.b, first}, {s.b, s.a, second}} {
			s.moveLeader(damaged.m)
			// A repair that ended before the read's last attempt would let the read succeed.
			repairLink := s.getLink(damaged.source.id, damaged.m.id)
			repairLink.busyUntil[transport.Bulk] = s.now + time.Second
			s.readAppend(damaged.m, damaged.w).expectReason(fairlogv1.Reason_UNAVAILABLE)
			s.waitForRepairs(damaged.m, 1)
			s.readAppend(damaged.m, damaged.w).expectSuccess()
			s.appendRecords(1)
		}
	})
}

func TestOnlyTheDamagedAppendIsUnavailableUntilAValidCopyReturns(t *testing.T) {
	runScript(t, func(s *script) {
		first, second := s.storeColdAppends()
		s.c.stopNode(false)
		s.damageAppend(s.a, first)
		s.damageAppend(s.b, first)
		for range 4 {
			refused := s.readAppend(s.a, first)
			refused.expectReason(fairlogv1.Reason_UNAVAILABLE)
			s.assertTrue(strings.Contains(refused.failure.Message, "is damaged") && refused.failure.RetryAfter != nil, "failure = %v, expected the cause and a retry hint", refused.failure)
			s.readFrom(s.a, nodeapi.ReadRequest{MaxBytes: 1 << 20}).expectSuccess()
			s.readAppend(s.a, second).expectSuccess()
			s.appendRecords(1)
			s.advance(5 * time.Second)
		}
		s.c.restartNode()
		s.waitForRepairs(s.a, 1)
		s.waitForRepairs(s.b, 1)
	})
}

func TestRebuildSurvivesLatentDamageOnBothSources(t *testing.T) {
	runScript(t, func(s *script) {
		first, second := s.storeColdAppends()
		s.damageAppend(s.a, first)
		s.damageAppend(s.b, second)
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("the rebuild", func() bool { return s.c.process.isServing() && !s.c.hasLostData() })
		s.waitForRepairs(s.a, 1)
	})
}

func TestDamagedRaftEntryFallsBackToASnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.c.setIsolated(true)
		first, _ := s.storeColdAppends()
		for range 5 { // The cache keeps up to 5 MiB for a lagging follower.
			s.store(s.newWrite(s.tenant, 20, 60000))
		}
		s.damageAppend(s.a, first)
		s.c.setIsolated(false)
		s.waitFor("the catch-up", func() bool { return s.c.getReplicaReport().AppliedIndex == s.a.getReplicaReport().AppliedIndex })
		s.waitForRepairs(s.a, 1)
	})
}

func TestTenantMoveSurvivesDamageAtItsSource(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount = 2
	runScriptWith(t, sizes, func(s *script) {
		first, _ := s.storeColdAppends()
		source := s.waitForLeader()
		s.damageAppend(source, first)
		s.moveTenant(s.tenant, 2)
		s.waitFor("the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == 2 })
		s.waitForRepairs(source, 1)
	})
}

func TestScrubRepairsAppendsThatNobodyReads(t *testing.T) {
	t.Parallel()
	for name, compactionAge := range map[string]time.Duration{"WAL": time.Hour, "data file": time.Second} {
		t.Run(name, func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.storage.ScrubPeriod, sizes.storage.Logs.CompactionAge = 10*time.Second, compactionAge
			runScriptWith(t, sizes, func(s *script) {
				first, second := s.storeColdAppends()
				s.waitFor("the appends to be in a "+name, func() bool {
					return s.b.process.getGroupStore(scriptGroupID).Logs.GetStats().CompactedBytes > 0 == (name == "data file")
				})
				s.damageAppend(s.b, first)
				s.damageAppend(s.c, second)
				startBytes := s.a.getDiskReport().ScrubbedBytes
				s.advance(sizes.storage.ScrubPeriod + time.Second)
				s.assertTrue(s.b.getDiskReport().RepairedAppendCount == 1 && s.c.getDiskReport().RepairedAppendCount == 1, "one period did not repair both appends")
				disk := s.a.getDiskReport()
				s.assertTrue(disk.ScrubbedBytes-startBytes < 2*disk.UsedBytes, "one period read %d bytes of a directory of %d", disk.ScrubbedBytes-startBytes, disk.UsedBytes)
			})
		})
	}
}

func TestScrubQuarantinesADamagedIndex(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"offset-index", "key-index"} {
		t.Run(directory, func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.storage.ScrubPeriod = time.Second
			runScriptWith(t, sizes, func(s *script) {
				s.storeColdAppends()
				paths := s.b.disk.memory.ListFiles(s.b.getIndexDirectory(directory))
				paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".data") })
				s.b.damageFile(paths[0], flippedBit, 10)
				s.waitFor("the quarantine", func() bool { return s.counts["quarantine"] == 1 })
			})
		})
	}
}

func TestRepairsConvergeUnderCrashesPartitionsAndMoves(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.groupCount, sizes.storage.ScrubPeriod, sizes.storage.Logs.CompactionAge = 2, 3*time.Second, time.Second
			runScriptWith(t, sizes, func(s *script) {
				s.random = newRandom(seed)
				s.startPayments(20 * time.Millisecond)
				s.advance(3 * time.Second)
				flipCount := 0
				for range 40 {
					// Each append is damaged on one node at most, so its other copy of the commit stays valid.
					index := s.random.IntN(len(s.tenant.appends))
					flipCount += s.flipStoredAppend(s.machines[index%3], s.machines[index%3].getIndexDirectory("offset-index"), s.tenant.appends[index])
					m := drawElement(s.random, s.machines...)
					drawElement(s.random,
						func() { s.crashNode(m, true) },
						func() { m.disk.crashCountdown = 1 + s.random.IntN(30) },
						func() { s.isolateNode(m) },
						func() { s.moveRandomTenant(m) },
						func() {
							s.sendRead(routeTo(m), s.tenant, nodeapi.ReadRequest{MaxBytes: 1 << 20}, func(nodeapi.ReadResult, *fairlogv1.Failure) {})
						},
					)()
					s.advance(s.drawDuration(0, time.Second))
				}
				s.assertTrue(flipCount >= 10, "flipCount = %d, expected at least 10", flipCount)
				s.healFaults()
				s.advance(10 * time.Second)
			})
		})
	}
}
