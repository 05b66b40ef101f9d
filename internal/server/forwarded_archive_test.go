package server

import (
	"context"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestArchivedPositionDoesNotDelayTheRestOfAForwardedTail(t *testing.T) {
	waitingReads := make(chan func(), 100)
	f := startFixture(t, func(options *Options) {
		engine := options.Shards[0]
		options.Shards[0] = readHookEngine{engine, func(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
			switch {
			case options.NodeID != 1 || request.TenantID != options.Metadata.GetTenantByName("alpha").Id:
				return false
			case request.SkipsArchive:
				done(nodeapi.ReadResult{}, nodeapi.ArchiveSkipped)
			default:
				waitingReads <- func() { engine.Read(request, done) }
			}
			return true
		}}
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "archived")))
	ctx, cancel := context.WithTimeout(f.admin, 30*time.Second)
	defer cancel()
	tail := openTail(ctx, f.follower.log, "alpha", "beta")
	answerRead := <-waitingReads
	must(f.leader.log.Append(f.admin, newAppend("beta", "key", "live")))
	if actual := must(tail.Recv()).Tenant; actual != "beta" {
		t.Errorf("first tenant = %q, expected beta", actual)
	}
	f.runOnLoop(answerRead)
	if response := must(tail.Recv()); len(response.Records) != 1 {
		t.Errorf("second response = %v, expected the archived record", response)
	}
	if actual := len(waitingReads); actual != 0 {
		t.Errorf("repeated reads of the archive = %d, expected 0", actual)
	}
}
