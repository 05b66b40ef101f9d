package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// restoreUnwrittenTenants restores count tenants without records, which keep their IDs. It returns those in scriptGroupID.
func (s *script) restoreUnwrittenTenants(firstID, count uint64) (names []string) {
	for tenantID := firstID; tenantID < firstID+count; tenantID++ {
		name := fmt.Sprint("restored-", tenantID)
		start := &metadatapb.StartRestore{NextId: 1 << 41, Tenant: &metadatapb.Tenant{
			Name: name, Weight: 1, KeyRetentionNs: int64(metadata.MinKeyRetention),
			Origin: &metadatapb.Origin{ArchiveId: "source", TenantId: tenantID, HashSecret: make([]byte, 16)},
		}}
		hasStarted := func() bool { return s.metadata.GetTenant(tenantID) != nil }
		s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}}, hasStarted, func() {})
		s.waitFor("the start of the restore", hasStarted)
		finish := &metadatapb.FinishRestore{TenantId: tenantID}
		hasFinished := func() bool { return !metadata.IsRestoring(s.metadata.GetTenant(tenantID)) }
		s.proposeUntil(&metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: finish}}, hasFinished, func() {})
		s.waitFor("the end of the restore", hasFinished)
		s.model.tenantsByID[tenantID] = &tenant{id: tenantID, request: &fairlogv1.CreateTenantRequest{Name: name}}
		if s.metadata.GetTenant(tenantID).GroupId == scriptGroupID {
			names = append(names, name)
		}
	}
	return names
}

func TestRecoveryDoesNotWaitForAnUnwrittenTenantThatWasRestoredAfterAChangeOfTheURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.restoreUnwrittenTenants(1<<40, 4)
		s.restartWithURL("copy", s.machines...)
		names := s.restoreUnwrittenTenants(1<<40+4, 4)
		s.assertTrue(len(names) > 0, "no restored tenant is in group %d", scriptGroupID)
		s.advance(5 * time.Second)
		s.loseAllButC()
		s.advance(10 * time.Second)
		problems := fmt.Sprint(s.c.process.engine.GetReport().Problems)
		s.assertTrue(s.c.process.metadata.GetGroup(scriptGroupID).Recovery == nil, "problems = %s, expected a finished recovery", problems)
	})
}
