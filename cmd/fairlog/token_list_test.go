package main

import (
	"encoding/json"
	"regexp"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestTokenListShowsSubjectAndRevocationAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, runner := startFaultyCluster(t, localcluster.Options{GroupCount: 1})
	runner.checkCommand("tenant create payments", "", 0, "")
	var created struct{ TokenID string }
	runner.requireNoError(json.Unmarshal([]byte(runner.checkCommand("token create --tenant payments --subject billing --json", "", 0, "")), &created))
	runner.checkCommand("token create --all-tenants --scopes admin --subject ops@example.com", "", 0, "")
	runner.checkCommand("token revoke "+created.TokenID, "", 0, "")
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		runner.requireNoError(cluster.Terminate(nodeID))
		runner.requireNoError(cluster.Restart(nodeID))
		runner.requireNoError(cluster.WaitUntilReady(runner.newContext()))
	}
	for command, expected := range map[string]string{
		"token list":                   `\(all\) +admin .* false +ops@example.com\n`,
		"token list --tenant payments": `SUBJECT\n` + created.TokenID + ` +payments +append,read .* true +billing\n$`,
	} {
		if output := runner.checkCommand(command, "", 0, ""); !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("output of %s = %q, expected a match of %s", command, output, expected)
		}
	}
	runner.checkCommand("token list --tenant=", "", exitUsage, "--tenant is empty")
}
