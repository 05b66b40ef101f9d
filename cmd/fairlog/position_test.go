package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestPositionResumesOnlyInItsOwnLog(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t)
	runner := newClusterRunner(t, cluster)
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "a\nb\n", 0, "")
	var first struct{ NextPosition client.Position }
	runner.requireNoError(json.Unmarshal([]byte(runner.checkCommand("tail payments --from-start -n 1 --json", "", 0, "")), &first))
	position := first.NextPosition.String()
	runner.checkStdout("read payments --position "+position, "b\n")
	runner.checkStdout("tail payments -n 1 --position "+position, "b\n")

	unknownEpoch := first.NextPosition
	unknownEpoch.LogEpoch++
	for _, command := range []string{"read payments --position ", "tail payments --position ", "trim payments "} {
		runner.checkCommand(command+unknownEpoch.String(), "", exitFailure, "POSITION_DISCARDED")
	}

	service, err := cluster.GetClusterService(1)
	runner.requireNoError(err)
	deletion := &fairlogv1.DeleteTenantRequest{Name: "payments", TenantId: first.NextPosition.TenantID}
	_, err = service.DeleteTenant(runner.newContext(), deletion)
	runner.requireNoError(err)
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "c\nd\n", 0, "")
	for _, commandLine := range []string{
		"read payments --position " + position, "tail payments --position " + position, "trim payments " + position,
		fmt.Sprint("resolve payments key --tenant-id ", deletion.TenantId),
	} {
		runner.checkCommand(commandLine, "", exitFailure, "TENANT_NOT_FOUND")
	}
	if _, err = service.DeleteTenant(runner.newContext(), deletion); err == nil {
		t.Error("a repeated deletion succeeded, expected TENANT_NOT_FOUND")
	}
	runner.checkStdout("read payments", "c\nd\n")
}

// readLogEpoch returns the epoch that the refusal of commandLine names.
func (r *commandRunner) readLogEpoch(commandLine string) string {
	return regexp.MustCompile(`log_epoch (\d+)`).FindStringSubmatch(r.readOutput(commandLine, ""))[1]
}

func TestBareOffsetDoesNotFollowARecreatedTenant(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t)
	runner := newClusterRunner(t, cluster)
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "a\nb\n", 0, "")
	runner.checkCommand("tenant delete payments --yes", "", 0, "")
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments --expected-offset 0", "c\n", 0, "")
	runner.checkCommand("append payments --expected-offset 1", "stale\n", exitFailure, "deleted and created again")
	logEpoch := runner.readLogEpoch("read payments --offset 1")
	runner.checkCommand("append payments --expected-offset 1 --log-epoch "+logEpoch, "d\n", 0, "")
	runner.checkCommand("append payments", "e\n", 0, "")
	runner.checkCommand("append payments --expected-offset 3", "f\n", 0, "")
	for _, commandLine := range []string{"read payments --offset 2", "tail payments -n 1 --offset 1", "trim payments 2 --yes"} {
		runner.checkCommand(commandLine, "", exitFailure, "deleted and created again")
	}
	runner.checkStdout("read payments --offset 2 --log-epoch "+logEpoch, "e\nf\n")
	runner.checkStdout("read payments --offset 3", "f\n")

	for nodeID := range uint32(3) { // Two of the nodes forward.
		service, err := cluster.GetLogService(nodeID + 1)
		runner.requireNoError(err)
		request := &fairlogv1.ReadRequest{Tenant: "payments", MaxBytes: 1}
		for _, expected := range []string{"c", "d", "e", "f"} {
			page, err := service.Read(runner.newContext(), request)
			runner.requireNoError(err)
			if actual := string(page.Records[0].Data); actual != expected {
				t.Fatalf("record at offset %d = %q, expected %q", request.Offset, actual, expected)
			}
			request.Offset = page.NextOffset
		}
	}
}

func TestFirstLogEpochOfADeletedTenantDoesNotMatchItsSuccessor(t *testing.T) {
	t.Parallel()
	runner := newClusterRunner(t, startLocalCluster(t))
	runner.checkCommand("tenant create payments", "", 0, "")
	runner.checkCommand("append payments", "a\nb\n", 0, "")
	logEpoch := "1"
	runner.checkStdout("read payments --offset 1 --log-epoch 1", "b\n")
	for _, record := range []string{"c\n", "d\n"} {
		runner.checkCommand("tenant delete payments --yes", "", 0, "")
		runner.checkCommand("tenant create payments", "", 0, "")
		runner.checkCommand("append payments", record+record, 0, "")
		for _, commandLine := range []string{"read payments --offset 1", "tail payments --limit 1 --offset 1", "trim payments 2 --yes", "append payments --expected-offset 2"} {
			runner.checkCommand(commandLine+" --log-epoch "+logEpoch, "x\n", 1, "deleted and created again")
		}
		logEpoch = runner.readLogEpoch("read payments --offset 1")
		runner.checkStdout("read payments --offset 1 --log-epoch "+logEpoch, record)
	}
}
