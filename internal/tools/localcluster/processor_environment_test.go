package localcluster

import (
	"strings"
	"testing"
)

func TestNodesDivideTheCoresThatTheClientLeaves(t *testing.T) {
	t.Setenv("FAIRLOG_SHARDS", "")
	for counts, expected := range map[[3]int]string{
		{32, 0, 3}:   "GOMAXPROCS=11",
		{32, 12, 3}:  "GOMAXPROCS=8 FAIRLOG_SHARDS=3",
		{32, 12, 12}: "GOMAXPROCS=8 FAIRLOG_SHARDS=1",
		{2, 4, 3}:    "GOMAXPROCS=2 FAIRLOG_SHARDS=1",
	} {
		if actual := strings.Join(makeProcessorEnvironment(counts[0], counts[1], counts[2]), " "); actual != expected {
			t.Errorf("environment for the cores, the client's cores and the nodes %v = %q, expected %q", counts, actual, expected)
		}
	}
}
