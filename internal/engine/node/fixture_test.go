package node_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/daemon"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

var fixtureOutput = flag.String("fixture-output", "", "new directory in which TestNewDirectoryOpens or TestNewShardedDirectoryOpens keeps its data")

// The fixture is written in three stages, each of which ends up in other files.
const (
	compactedStage    = "compacted"
	checkpointedStage = "checkpointed"
	tailStage         = "tail"
)

var (
	fixtureStages  = []string{compactedStage, checkpointedStage, tailStage}
	fixtureTenants = []string{"payments", "imports"}
	// trimOffsets has the start offset of payments after each stage.
	trimOffsets = map[string]uint64{compactedStage: 2, checkpointedStage: 4, tailStage: 6}
)

// listStageAppends returns ten point appends of two records, and one bulk append.
func listStageAppends(stage string) []testAppend {
	var appends []testAppend
	for index := range 10 {
		key := fmt.Sprintf("%s-%d", stage, index)
		appends = append(appends, testAppend{
			tenant: "payments", key: key, headers: map[string]string{"stage": stage},
			records: [][]byte{[]byte("debit " + key), bytes.Repeat([]byte{byte(index)}, 30*index)},
		})
	}
	bulk := testAppend{tenant: "imports", key: stage + "-bulk", isBulk: true}
	for index := range 70 { // Two chunks.
		bulk.records = append(bulk.records, fmt.Appendf(nil, "%-1000s", fmt.Sprint(stage, index)))
	}
	return append(appends, bulk)
}

func initializeFixture(t *testing.T, directory string, groupCount int) {
	requireNoError(t, os.MkdirAll(directory, 0o755))
	requireNoError(t, clusterkey.Generate(filepath.Join(directory, keyFileName)))
	key, err := clusterkey.Load(filepath.Join(directory, keyFileName))
	requireNoError(t, err)
	spec := metadata.Spec{GroupCount: groupCount, Nodes: []metadata.NodeSpec{
		{ID: 1, Zone: "a", GRPCAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7401", PeerAddress: "127.0.0.1:7402"},
	}}
	requireNoError(t, daemon.Initialize(spec, 1, filepath.Join(directory, dataDirectoryName), key))
}

func writeFixture(t *testing.T, directory string) {
	initializeFixture(t, directory, 2)
	h := openHarness(t, directory, 0)
	request := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: "payments", Weight: 3}, {Name: "imports"}}}
	h.changeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: request}})
	idleTimes := map[string]time.Duration{compactedStage: 11 * time.Minute, checkpointedStage: 5 * time.Second}
	for _, stage := range fixtureStages {
		h.writeCheckpoint()
		checkpointCount := h.store.GetCheckpointCount()
		for _, a := range listStageAppends(stage) {
			if result := h.submitAppend(a, 0); result.Failure != nil {
				t.Fatalf("append %s: %v", a.key, result.Failure)
			}
		}
		h.resolveKey("payments", stage+"-fenced")
		h.trimLog("payments", trimOffsets[stage])
		h.loop.Advance(idleTimes[stage])
		if actual, expected := h.store.GetCheckpointCount() > checkpointCount, stage != tailStage; actual != expected {
			t.Fatalf("stage %s is checkpointed = %t, expected %t", stage, actual, expected)
		}
	}
	closeFixture(h, directory)
}

func closeFixture(h *harness, directory string) {
	t := h.t
	requireNoError(t, h.store.Close()) // It writes nothing, like a crash.
	// These files are only free space, and a node creates them again.
	spares, err := filepath.Glob(filepath.Join(directory, dataDirectoryName, "wal", "*.spare"))
	requireNoError(t, err)
	reserves, err := filepath.Glob(filepath.Join(directory, dataDirectoryName, "*reserve"))
	requireNoError(t, err)
	for _, path := range append(spares, reserves...) {
		requireNoError(t, os.Remove(path))
	}
}

// verifyFixture opens a copy of the fixture in source, and checks all of its content.
func verifyFixture(t *testing.T, source string) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	h := openHarness(t, directory, 12*time.Minute)
	if logs, keys := h.store.Shards[0].Logs.GetStats(), h.store.Shards[0].Keys.GetStats(); logs.CompactedBytes == 0 || keys.RunCount < 2 {
		t.Fatalf("compactedBytes = %d and runCount = %d, expected above 0 and at least 2", logs.CompactedBytes, keys.RunCount)
	}
	if actual := h.metadata.GetTenant(h.getTenantID("payments")).Weight; actual != 3 {
		t.Errorf("weight of payments = %d, expected 3", actual)
	}
	startOffsets, endOffsets := map[string]uint64{"payments": trimOffsets[tailStage]}, map[string]uint64{}
	for _, stage := range fixtureStages {
		for _, a := range listStageAppends(stage) {
			verifyAppend(h, a, endOffsets[a.tenant], startOffsets[a.tenant])
			endOffsets[a.tenant] += uint64(len(a.records))
		}
	}
	for _, tenant := range fixtureTenants {
		if page, _ := h.readLog(tenant, startOffsets[tenant]); page.StartOffset != startOffsets[tenant] || page.EndOffset != endOffsets[tenant] {
			t.Errorf("%s spans offsets %d to %d, expected %d to %d", tenant, page.StartOffset, page.EndOffset, startOffsets[tenant], endOffsets[tenant])
		}
	}
	for index, stage := range fixtureStages {
		a := testAppend{tenant: "payments", key: stage + "-fenced", records: [][]byte{[]byte("new")}}
		if actual := h.submitAppend(a, 0).Failure.GetReason(); actual != fairlogv1.Reason_KEY_FENCED {
			t.Errorf("append %s without a token: reason = %v, expected KEY_FENCED", a.key, actual)
		}
		result := h.submitAppend(a, h.resolveKey(a.tenant, a.key).FenceToken)
		if expected := endOffsets[a.tenant] + uint64(index); result.Failure != nil || result.FirstOffset != expected {
			t.Errorf("append %s with its token = %+v, expected offset %d", a.key, result, expected)
		}
	}
}

// verifyAppend checks that a is a duplicate at offset, and reads back unless it is below startOffset.
func verifyAppend(h *harness, a testAppend, offset, startOffset uint64) {
	if result := h.submitAppend(a, 0); !result.Duplicate || result.FirstOffset != offset {
		h.t.Errorf("retry of %s = %+v, expected a duplicate at offset %d", a.key, result, offset)
	}
	page, failure := h.readLog(a.tenant, offset)
	if offset < startOffset {
		if failure.GetReason() != fairlogv1.Reason_OFFSET_TRIMMED {
			h.t.Errorf("read of %s: failure = %v, expected OFFSET_TRIMMED", a.key, failure)
		}
		return
	}
	if len(page.Appends) == 0 {
		h.t.Fatalf("read of %s at offset %d returned no append: %v", a.key, offset, failure)
	}
	actual := page.Appends[0]
	if actual.FirstOffset != offset || string(actual.Key) != a.key || !maps.Equal(record.DecodeHeaders(actual.Headers), a.headers) ||
		!bytes.Equal(actual.Body, record.EncodeBody(nil, a.records)) {
		h.t.Errorf("append at offset %d has key %q, offset %d, headers %q and %d bytes, expected the content of %s",
			offset, actual.Key, actual.FirstOffset, actual.Headers, len(actual.Body), a.key)
	}
}

// Every release must open the data directory of each format version. Never replace one. Each was made with:
//
//	go test ./internal/engine/node -run TestNewDirectoryOpens -fixture-output testdata/version-N
func TestVersion1DirectoryOpens(t *testing.T) { verifyFixture(t, "testdata/version-1") }

func TestVersion2DirectoryOpens(t *testing.T) { verifyFixture(t, "testdata/version-2") }

// The release 77f9a9b wrote this one. An earlier commit of format version 2 wrote the previous one.
func TestReleasedVersion2DirectoryOpens(t *testing.T) { verifyFixture(t, "testdata/version-2-77f9a9b") }

func TestVersion3DirectoryOpens(t *testing.T) { verifyFixture(t, "testdata/version-3") }

// The final code of format version 3 wrote this one, and an earlier commit the previous one.
func TestFinalVersion3DirectoryOpens(t *testing.T) { verifyFixture(t, "testdata/version-3-final") }

func TestNewDirectoryOpens(t *testing.T) {
	directory := *fixtureOutput
	if directory == "" {
		directory = t.TempDir()
	}
	writeFixture(t, directory)
	verifyFixture(t, directory)
}
