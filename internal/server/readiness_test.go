package server

import (
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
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

func TestReadinessHasOnlyTheKindOfAProblemThatCanQuoteTheBucket(t *testing.T) {
	report := &fairlogv1.NodeReport{Problems: []*fairlogv1.Problem{
		{Kind: "archive_failing", Message: "the role may not write"}, {Kind: rollback.KindUnconfirmed, Message: "it waits for node 1"},
	}}
	if actual, expected := formatPublicProblems(report), "\narchive_failing\nit waits for node 1"; actual != expected {
		t.Errorf("text = %q, expected %q", actual, expected)
	}
}
