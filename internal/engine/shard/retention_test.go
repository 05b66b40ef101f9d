package shard

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
)

func TestLedGroupsShareOneScanOfTheLogsInEachSecond(t *testing.T) {
	log := &groupstate.Log{EndByte: 100}
	s := &Shard{groups: []*Group{{State: &groupstate.State{Logs: map[uint64]*groupstate.Log{1: log}}}}}
	for _, step := range []struct {
		now      time.Duration
		expected uint64
	}{{0, 100}, {time.Second - 1, 100}, {time.Second, 300}} {
		if actual := s.getLargeLogBytes(step.now); actual != step.expected {
			t.Errorf("threshold at %v = %d, expected %d", step.now, actual, step.expected)
		}
		log.EndByte += 100
	}
}
