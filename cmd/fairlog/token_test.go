package main

import (
	"encoding/json"
	"testing"
)

func TestRevokeRefusesAnIDThatTheClusterDidNotIssue(t *testing.T) {
	t.Parallel()
	runner := newClusterRunner(t, startLocalCluster(t))
	var created struct{ Token, TokenID string }
	runner.requireNoError(json.Unmarshal([]byte(runner.checkCommand("token create --all-tenants --json", "", 0, "")), &created))
	for _, index := range []int{0, len(created.TokenID) - 1} {
		mistypedID := []byte(created.TokenID)
		if mistypedID[index] = '0'; created.TokenID[index] == '0' {
			mistypedID[index] = '1'
		}
		runner.checkCommand("token revoke "+string(mistypedID), "", exitFailure, "nothing was revoked")
		runner.checkCommand("token revoke --force "+string(mistypedID), "", 0, "revoked token")
	}
	runner.checkCommand("tenant list --token "+created.Token, "", 0, "")
	runner.checkCommand("token revoke "+created.TokenID, "", 0, "revoked token")
	runner.checkCommand("tenant list --token "+created.Token, "", exitFailure, "is revoked")
}
