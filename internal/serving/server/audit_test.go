package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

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

func TestAuditLogHasTenantValuesAndCaller(t *testing.T) {
	logFile := must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { _ = logFile.Close() })
	logger := slog.New(slog.NewJSONHandler(logFile, &slog.HandlerOptions{Level: slog.LevelError}))
	f := startFixture(t, func(options *Options) { options.Logger = logger })
	token := f.createToken("alpha", "trim")
	for _, sizeBytes := range []uint64{50e9, 50} {
		must(f.follower.cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "alpha", RetentionBytes: &sizeBytes}))
	}
	for _, offset := range []uint64{0, 7} {
		must(f.follower.log.Trim(f.withToken(token.Token), &fairlogv1.TrimRequest{Tenant: "alpha", Offset: offset}))
	}
	must(f.leader.cluster.UpdateTenant(f.admin, &fairlogv1.UpdateTenantRequest{Name: "beta", Hold: new(true)}))
	_, _ = f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "beta"})

	log := string(must(os.ReadFile(logFile.Name())))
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
