package server

import (
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestReadinessNamesWhatTheNodeWaitsFor(t *testing.T) {
	led, leaderless := &fairlogv1.ReplicaReport{GroupId: 1, LeaderNodeId: 2}, &fairlogv1.ReplicaReport{GroupId: 7}
	for expected, report := range map[string]*fairlogv1.NodeReport{
		"event loop":            nil,
		"no leader of group 7.": {Replicas: []*fairlogv1.ReplicaReport{led, leaderless}},
		"caught up":             {Replicas: []*fairlogv1.ReplicaReport{led}},
	} {
		if actual := explainReadiness(report, false); !strings.Contains(actual, expected) {
			t.Errorf("explanation of %v = %q, expected it to contain %q", report, actual, expected)
		}
	}
}
