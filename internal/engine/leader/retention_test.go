package leader_test

import (
	"math"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// Until the completion, a hold waits only for the source's group, so a trim of the target could commit after it.
func TestMoveTargetAppliesRetentionOnlyAfterTheCompletion(t *testing.T) {
	f := leadertest.New(t, "source")
	for _, key := range []string{"first", "second", "third"} {
		submitAppend(f, "source", key)
	}
	f.Commit()
	source := f.Metadata.GetTenantByName("source")
	f.ChangeMetadata(leadertest.MakeTenantCreation("moved", leadertest.GroupID+1))
	updateTenant(f, &fairlogv1.UpdateTenantRequest{Name: "moved", RetentionBytes: new(uint64(1))})
	move := &fairlogv1.MoveTenantRequest{Name: "moved", GroupId: leadertest.GroupID}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_MoveTenant{MoveTenant: move}})
	moved := f.Metadata.GetTenantByName("moved")
	target := f.Leadership.OpenImport(moved)
	f.Set.Read(nodeapi.ReadRequest{TenantID: source.Id, MaxBytes: 1 << 20}, func(page nodeapi.ReadResult, _ *fairlogv1.Failure) {
		target.StoreAppends(page.Appends, func(bool) {
			target.Activate(groupstate.Move, f.Leadership.DetachLog(f.State.Logs[source.LogId]), func(bool) {})
		})
	})
	f.Commit()

	f.Leadership.MaintainLogs(f.Leadership.ListLogIDs(), math.MaxUint64)
	f.Commit()
	log := f.State.Logs[moved.TargetLogId]
	if !target.IsActivated() || log.Start.Offset != 0 {
		t.Fatalf("activated = %t and start offset = %d before the completion, expected true and 0", target.IsActivated(), log.Start.Offset)
	}
	completion := &metadatapb.CompleteMove{TenantId: moved.Id, TargetLogId: moved.TargetLogId}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CompleteMove{CompleteMove: completion}})
	f.Leadership.MaintainLogs(f.Leadership.ListLogIDs(), math.MaxUint64)
	f.Commit()
	if log.Start.Offset == 0 {
		t.Fatal("start offset = 0 after the completion, expected a trim")
	}
}
