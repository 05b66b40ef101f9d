package server

import (
	"context"
	"fmt"
	"sync"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestReadsThatWaitForTheBucketLeaveSlotsForLocalReads(t *testing.T) {
	const archivedOffset = 1
	for name, test := range map[string]struct {
		tenantCount, readCount int
		isForwarded            bool
	}{
		"one tenant": {1, 100, false}, "many tenants": {30, 10, false}, "one tenant, forwarded": {1, 20, true}, "many tenants, forwarded": {40, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			skippedCount := 0
			takeRead := func(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
				if request.Offset == archivedOffset && request.SkipsArchive {
					skippedCount++
					done(nodeapi.ReadResult{}, nodeapi.ArchiveSkipped)
				}
				return request.Offset == archivedOffset // The bucket never answers.
			}
			f := startFixture(t, func(options *Options) {
				if options.NodeID == 1 {
					options.Shards[0] = readHookEngine{options.Shards[0], takeRead}
				}
			})
			node, slot := f.leader, tenantlimit.ArchivedReads
			if test.isForwarded {
				node, slot = f.follower, tenantlimit.ForwardedArchivedReads
			}
			ctx, cancel := context.WithCancel(f.admin)
			var reads sync.WaitGroup
			defer reads.Wait()
			defer cancel()
			for index := range test.tenantCount {
				tenant := f.createTenant(f.leader, fmt.Sprint("tenant-", index)).Name
				for range test.readCount {
					reads.Go(func() { _, _ = node.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: tenant, Offset: archivedOffset}) })
				}
			}
			f.waitUntil("each read has found that it needs the archive", func() (isFound bool) {
				f.runOnLoop(func() { isFound = skippedCount >= test.tenantCount*test.readCount })
				return isFound && node.getUsed(slot) > 0
			})
			readContext, cancelRead := context.WithTimeout(f.admin, testTimeout/2) // It ends before the waiting reads.
			defer cancelRead()
			for _, tenant := range []string{"tenant-0", "alpha"} {
				must(node.log.Read(readContext, &fairlogv1.ReadRequest{Tenant: tenant}))
			}
		})
	}
}
