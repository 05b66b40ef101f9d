package logcopy

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestCopiesThatCanHaveLargePagesShareAMemoryBudget(t *testing.T) {
	for _, shardCount := range []int{1, 6} {
		t.Run(fmt.Sprintf("shards=%d", shardCount), func(t *testing.T) { checkCopyMemory(t, shardCount) })
	}
}

func checkCopyMemory(t *testing.T, shardCount int) {
	const limitBytes = 256 << 20
	f := newFixture(t, 1, 1)
	config := *f.receiver.Config
	config.Store = disktest.Must(storage.Open(storage.Options{
		Loop: f.loop, FS: vfs.NewMemory(config.Random), Directory: "/small", Random: config.Random, OnFatal: disktest.Check,
		SegmentBytes: 1 << 20, Logs: logstore.Options{CacheBytes: memorylimit.NewPlan(limitBytes).CacheBytes / shardCount},
	})).Shards[0]
	services, pageBytes := []*Service{NewService(config)}, 0
	for config.First = services[0]; len(services) < shardCount; {
		services = append(services, NewService(config))
	}
	for id := range uint64(12) {
		state := groupstate.New()
		state.Logs[id+1] = &groupstate.Log{EndOffset: 3, EndByte: 3 * fairlogv1.MaxPayloadBytes, LastTime: 1}
		group := services[int(id)%shardCount].AddGroup(uint32(id+1), f.receiver)
		if group.OfferSnapshot(&replica.Snapshot{Index: 9}, state, sourceReplicaID+id%2, 0); group.incoming != nil && group.incoming.isStarted {
			pageBytes += 2 * fairlogv1.MaxPayloadBytes
		}
	}
	if pageBytes == 0 || pageBytes > limitBytes/4 {
		t.Fatalf("the running copies can hold %d bytes, expected 1 to %d", pageBytes, limitBytes/4)
	}
}
