package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func init() {
	flag.BoolVar(&forcesConsumers, "consumers", false, "give the workload of every simulation consumers")
}

func TestConsumersSurviveRandomRecoveries(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			sizes := drawSettings(random)
			if sizes.hasConsumers = true; seed%2 == 0 {
				sizes.archive = drawArchiveOptions(random)
			}
			s := newSimulation(random, sizes, getTraceWriter())
			if err := s.runScenario(s.runQuorumLoss); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// putConsumer stores the log's end in the consumer "projector".
func (s *script) putConsumer(expectedGeneration uint64) *answer {
	a := &answer{script: s}
	change := nodeapi.ConsumerChange{Name: "projector", ExpectedGeneration: expectedGeneration, Offset: s.tenant.endOffset}
	s.sendConsumerChange(routeTo(s.getTenantLeader()), s.tenant, change, a.setResult)
	return a
}

func TestRecoveryKeepsAnArchivedPutAndSkipsTheLostGenerations(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.putConsumer(0).expectSuccess()
		s.waitForArchive()
		s.c.setIsolated(true)
		s.putConsumer(1).expectSuccess() // Nothing else changes the log.
		s.advance(5 * s.settings.archive.Interval)
		s.putConsumer(2).expectSuccess()
		s.a.stopForGood()
		s.b.stopForGood()
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(1)
		s.putConsumer(3).expectReason(fairlogv1.Reason_GENERATION_MISMATCH)
		s.putConsumer(2).expectSuccess()
		s.putConsumer(3).expectReason(fairlogv1.Reason_GENERATION_MISMATCH) // The worker of the lost put stays fenced.
	})
}
