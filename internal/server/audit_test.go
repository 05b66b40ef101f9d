package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestHoldRefusesTrimAndDeleteAtEveryNode(t *testing.T) {
	f := startFixture(t)
	trim, deletion := &fairlogv1.TrimRequest{Tenant: "alpha", Offset: 1}, &fairlogv1.DeleteTenantRequest{Name: "alpha"}
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	must(f.nodes[2].cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "alpha", Hold: new(true)}))

	f.runOnLoop(func() { f.leader.mock.syncFailure = newUnavailable("no metadata quorum") })
	f.expectRefusal("Trim with stale metadata", getError(f.leader.log.Trim(f.admin, trim)), fairlogv1.Reason_UNAVAILABLE)
	f.runOnLoop(func() { f.leader.mock.syncFailure = nil })
	for _, node := range f.nodes {
		f.expectRefusal("Trim", getError(node.log.Trim(f.admin, trim)), fairlogv1.Reason_FAILED_PRECONDITION)
		f.expectRefusal("DeleteTenant", getError(node.cluster.DeleteTenant(f.admin, deletion)), fairlogv1.Reason_FAILED_PRECONDITION)
	}
	must(f.nodes[2].cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "alpha", Hold: new(false)}))
	must(f.follower.log.Trim(f.admin, trim))
	must(f.leader.cluster.DeleteTenant(f.admin, deletion))
}

// startAuditFixture also returns a function that reads the log entries of all nodes that contain text.
func startAuditFixture(t *testing.T) (*fixture, func(text string) []string) {
	logFile := must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { _ = logFile.Close() })
	logger := slog.New(slog.NewJSONHandler(logFile, &slog.HandlerOptions{Level: slog.LevelError}))
	f := startFixture(t, func(options *Options) { options.Logger = logger })
	return f, func(text string) []string {
		lines := strings.Split(string(must(os.ReadFile(logFile.Name()))), "\n")
		return slices.DeleteFunc(lines, func(line string) bool { return !strings.Contains(line, text) })
	}
}

func TestAuditLogHasTenantValuesAndCaller(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	token := f.createToken("alpha", "trim")
	for _, sizeBytes := range []uint64{50e9, 50} {
		must(f.follower.cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "alpha", RetentionBytes: &sizeBytes}))
	}
	for _, offset := range []uint64{0, 7} {
		must(f.follower.log.Trim(f.withToken(token.Token), &fairlogv1.TrimRequest{Tenant: "alpha", Offset: offset}))
	}
	must(f.leader.cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "beta", Hold: new(true)}))
	_, _ = f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "beta"})

	isStart := func(entry string) bool { return strings.Contains(entry, `"outcome":"started"`) }
	log := strings.Join(slices.DeleteFunc(findEntries(""), isStart), "\n")
	for _, expected := range []string{
		`"operation":"create_tenant","tenant":"beta"`,
		`"operation":"create_token","tenant":"alpha"`,
		`"operation":"update_tenant","tenant":"alpha","old":{"retention_bytes":"50000000000"},"new":{"retention_bytes":"50"}`,
		`"operation":"trim"`,
		`"tenant":"alpha","old":{"start_offset":0},"new":{"start_offset":7},"token_id":"` + token.TokenId + `","outcome":"done"`,
		`"tenant":"beta","old":{"hold":false},"new":{"hold":true}`,
		`"outcome":"refused","error":"tenant \"beta\" has a hold`,
	} {
		if actual := strings.Count(log, expected); actual != 1 {
			t.Errorf("count of %s = %d, expected 1 in\n%s", expected, actual, log)
		}
	}
}

func TestTrimIsAuditedBeforeItIsProposedAndAfterALeaderChange(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	token := f.createToken("alpha", "trim")
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	entry := `"old":{"start_offset":0},"new":{"start_offset":1},"token_id":"` + token.TokenId + `","outcome":`
	f.runOnLoop(func() {
		f.leader.mock.interceptTrim = func(done func(uint64, *fairlogv1.Failure)) {
			if actual := findEntries(entry + `"started"`); len(actual) != 1 {
				t.Errorf("entries at the proposal = %q, expected one", actual)
			}
			f.cluster.leaderNodeID, f.follower.mock.startOffset, f.leader.mock.interceptTrim = 2, 1, nil
			done(0, fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "the leader changed"))
		}
	})
	response := must(f.leader.log.Trim(f.withToken(token.Token), &fairlogv1.TrimRequest{Tenant: "alpha", Offset: 1}))
	if actual := findEntries(entry + `"done"`); len(actual) != 1 || response.GetPreviousStartOffset() != 0 {
		t.Errorf("entries = %q and response = %v, expected one entry and previous_start_offset 0", actual, response)
	}
}

func TestDiskConfirmationAndRefusedRemovalAreAudited(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	token := f.createToken("", "admin")
	must(f.leader.cluster.ConfirmDisk(f.withToken(token.Token), &fairlogv1.ConfirmDiskRequest{NodeId: 2, AcceptDataLoss: true}))
	entries := findEntries(`"operation":"confirm_disk","new":{"accept_data_loss":true`)
	if len(entries) != 4 || strings.Count(strings.Join(entries, ""), token.TokenId) != len(entries) {
		t.Errorf("entries = %q, expected a start and an outcome at each of 2 nodes, with the client's token", entries)
	}
	_, _ = f.leader.cluster.RemoveNode(f.admin, &fairlogv1.NodeRequest{NodeId: 2})
	if actual := findEntries(`"operation":"remove_node"`); len(actual) != 1 {
		t.Errorf("entries of a refused removal = %q, expected one", actual)
	}
}

func TestChangeIsAuditedBeforeItIsProposed(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	must(f.leader.cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "beta", Hold: new(true)}))
	entries := findEntries(`"old":{"hold":false},"new":{"hold":true}`)
	if len(entries) != 2 || !strings.Contains(entries[0], `"outcome":"started"`) {
		t.Errorf("entries = %q, expected the start and then the outcome", entries)
	}
}

func TestInvalidDurationIsRefusedAndHidesNoOldValue(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	invalid := &fairlogv1.UpdateTenantRequest{Name: "beta", KeyRetention: &durationpb.Duration{Seconds: 86401, Nanos: -1}}
	f.expectRefusal("UpdateTenant", getError(f.leader.cluster.UpdateTenant(f.admin, invalid)), fairlogv1.Reason_INVALID_ARGUMENT)
	if entries := findEntries("update_tenant"); len(entries) != 0 {
		t.Errorf("entries = %q, expected none", entries)
	}
	stored := &fairlogv1.Tenant{RetentionBytes: 7, KeyRetention: invalid.KeyRetention}
	if actual := listFields(stored, true); actual["retention_bytes"] != "7" || actual["key_retention"] == nil {
		t.Errorf("values of a tenant with an invalid duration = %v, expected both fields", actual)
	}
}
