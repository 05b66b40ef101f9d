package main

import (
	"fmt"
	"regexp"
	"sync"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
	"github.com/hollowmere/fairlog/internal/tools/mocknode"
)

func TestStaleHoldDoesNotSkipTheConfirmation(t *testing.T) {
	t.Parallel()
	_, runner := startMockCluster(t, mocknode.Options{HandleCluster: func(_ string, request any) (any, error) {
		switch request := request.(type) {
		case *fairlogv1.GetTenantRequest:
			if request.RequireCurrent {
				return nil, mocknode.NewError(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "no metadata leader"))
			}
			return &fairlogv1.Tenant{Name: request.Name, TenantId: 1, Hold: true}, nil
		default:
			t.Errorf("request = %T, expected no change", request)
			return &fairlogv1.Tenant{}, nil
		}
	}})
	// The reason is that of the last attempt: UNAVAILABLE, or TIMEOUT if the deadline ends it.
	process := runner.newProcess("tenant update payments --retention-age 1s --timeout 2s")
	output, err := process.CombinedOutput()
	if process.ProcessState.ExitCode() != exitFailure || !regexp.MustCompile("UNAVAILABLE|TIMEOUT").Match(output) {
		t.Errorf("error = %v, output = %q, expected exit code %d and UNAVAILABLE or TIMEOUT", err, output, exitFailure)
	}
}

// Nodes 2, 4 and 6 have no replica of the metadata group, and take its dead leader for alive for another second.
func TestChangeDirectlyAfterTheMetadataLeaderDiesHasAKnownOutcome(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 6, GroupCount: 2})
	createTenants := func(prefix string) {
		var commands sync.WaitGroup
		for _, nodeID := range []uint32{2, 4, 6} {
			commandLine := fmt.Sprintf("tenant create %s-%d --endpoints %s --token %s", prefix, nodeID, c.GetEndpoints()[nodeID-1], c.GetAdminToken())
			commands.Go(func() { c.checkCommand(commandLine, "", 0, "") })
		}
		commands.Wait()
	}
	c.checkNodeCommand("group transfer-leader 0 1", 0, "")
	createTenants("before")
	c.applyToNodes(c.Kill, 1)
	createTenants("after")
}
