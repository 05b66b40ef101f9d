package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/fixture"
)

const (
	fixtureShardCount = 3
	// expiredStage precedes fixtureStages. Its first appends are left only as floors, and the others only in the archive.
	expiredStage = "expired"
	// expiredOffset follows the appends that have the stream closedStream.
	expiredOffset, closedStream = 8, "closed"

	archiveDirectoryName = "archive"
	// The archive lacks tailStage, so it has its own description.
	contentFileName, archivedContentFileName = "content.json", "archived-content.json"
)

// openShardedHarness is openHarness for a node that archives into directory.
func openShardedHarness(t *testing.T, directory string, startTime time.Duration, shardCount int) *harness {
	h, config := openStore(t, directory, startTime, shardCount)
	path, err := filepath.Abs(filepath.Join(directory, archiveDirectoryName))
	requireNoError(t, err)
	bucket, err := objectstore.Open("file://" + path)
	requireNoError(t, err)
	// Another URL for each copy of the fixture would start a move of the archive.
	config.Archive = archiver.Options{Bucket: bucket, URL: "file:///fixture/archive", Interval: 5 * time.Second, LocalAge: 12 * time.Hour}
	h.startEngine(config)
	return h
}

func (h *harness) getLog(tenant string) *groupstate.Log {
	stored := h.metadata.GetTenant(h.getTenantID(tenant))
	return h.engine.GetGroupState(stored.GroupId).Logs[stored.LogId]
}

func (h *harness) submitStreamAppend(tenant string, a fixture.Append, expectedVersions map[string]uint64, fenceToken uint64) nodeapi.AppendResult {
	h.t.Helper()
	streams, failure := nodeapi.NewAppendStreams(len(a.Streams), a.Streams, expectedVersions)
	if failure != nil {
		h.t.Fatalf("streams of append %s: %v", a.Key, failure)
	}
	return h.submitAppend(testAppend{tenant: tenant, key: a.Key, headers: a.Headers, records: a.ListRecords(), isBulk: a.IsBulk, streams: streams}, fenceToken)
}

func (h *harness) changeConsumer(tenant *fixture.Tenant, change nodeapi.ConsumerChange) *fairlogv1.Consumer {
	h.t.Helper()
	change.TenantID, change.ExpectedGeneration = tenant.ID, tenant.Consumers[change.Name].Generation
	return requireResult(h, func(done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
		h.findShard(tenant.Name).ChangeConsumer(change, done)
	})
}

// listStreamAppends returns appends that write the streams of all stages, and one of their own.
func listStreamAppends(tenant *fixture.Tenant, stage string) (appends []fixture.Append) {
	for index := range 8 {
		a := fixture.Append{
			Key: fmt.Sprint(tenant.Name, "-", stage, "-", index), Streams: []string{fmt.Sprint("account-", index%3), stage}, RecordBytes: 40 * index,
		}
		if index%2 == 0 {
			a.Headers = map[string]string{"stage": stage}
		}
		if stage == expiredStage && 2*index < expiredOffset {
			a.Streams[1] = closedStream
		}
		appends = append(appends, a)
	}
	if tenant.Name == "imports" { // Two chunks.
		appends = append(appends, fixture.Append{Key: stage + "-bulk", Streams: []string{"account-0", stage, stage}, RecordBytes: 23_000, IsBulk: true})
	}
	return appends
}

func (h *harness) writeStage(tenant *fixture.Tenant, stage string) {
	for _, a := range listStreamAppends(tenant, stage) {
		if result := h.submitStreamAppend(tenant.Name, a, nil, 0); result.Failure != nil {
			h.t.Fatalf("append %s: %v", a.Key, result.Failure)
		}
		tenant.Appends = append(tenant.Appends, a)
	}
	for _, name := range []string{stage, "latest", "deleted"} {
		offset := tenant.GetEndOffset() - 1
		tenant.Consumers[name] = fixture.Consumer{Offset: offset, Generation: h.changeConsumer(tenant, nodeapi.ConsumerChange{Name: name, Offset: offset}).Generation}
	}
	h.changeConsumer(tenant, nodeapi.ConsumerChange{Name: "deleted", IsDeletion: true})
	delete(tenant.Consumers, "deleted")
	if stage == expiredStage {
		tenant.StartOffset, tenant.ExpiredOffset = expiredOffset, expiredOffset
	} else {
		tenant.StartOffset += 2
		tenant.FencedKeys = append(tenant.FencedKeys, stage+"-fenced")
		h.resolveKey(tenant.Name, stage+"-fenced")
	}
	h.trimLog(tenant.Name, tenant.StartOffset)
}

func (h *harness) issueToken(key clusterkey.Key, tenantID uint64, subject string) fixture.Token {
	grant := auth.Grant{TenantID: tenantID, Subject: subject, Scopes: auth.ScopeRead | auth.ScopeConsume, IssueTime: h.getTime()}
	text, claims, err := auth.Mint(key, grant)
	requireNoError(h.t, err)
	h.changeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_RecordToken{RecordToken: &metadatapb.IssuedToken{
		Id: claims.TokenID, Subject: subject, TenantId: tenantID, Scopes: uint32(grant.Scopes),
		IssueTime: claims.IssueTime.Unix(), ExpireTime: claims.ExpireTime.Unix(), KeyId: uint64(key.GetID()),
	}}})
	return fixture.Token{Text: text, ID: claims.TokenID, Subject: subject, TenantID: tenantID, KeyID: uint64(key.GetID())}
}

// rotateKey returns the new key, and leaves a token of the retired one in content.
func (h *harness) rotateKey(path string, content *fixture.Content) clusterkey.Key {
	file, err := clusterkey.UpdateFile(path, (*clusterkey.File).AddKey)
	requireNoError(h.t, err)
	first, second := file.ListKeys()[0], file.GetNewestKey()
	content.RetiredKeyID, content.ActiveKeyID = uint64(first.GetID()), uint64(second.GetID())
	content.Tokens = append(content.Tokens, h.issueToken(first, 0, "before the rotation"))
	h.changeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_ActivateKey{ActivateKey: &metadatapb.ChangeKey{KeyId: content.ActiveKeyID}}})
	h.changeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_RetireKey{RetireKey: &metadatapb.ChangeKey{KeyId: content.RetiredKeyID}}})
	_, err = clusterkey.UpdateFile(path, func(file *clusterkey.File) (*clusterkey.File, error) { return file.RetireKey(first.GetID()) })
	requireNoError(h.t, err)
	return second
}

// waitUntil advances the virtual time by up to an hour.
func (h *harness) waitUntil(description string, isTrue func() bool) {
	h.t.Helper()
	for deadline := h.loop.Now() + time.Hour; !isTrue(); h.loop.Advance(time.Second) {
		if h.loop.Now() > deadline {
			h.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// finishStage brings what stage has written into the files after which it is named.
func (h *harness) finishStage(stage string, tenants []*fixture.Tenant) {
	if stage == expiredStage {
		h.loop.Advance(time.Minute)
		h.idleTime += 26 * time.Hour
	}
	if stage == compactedStage {
		h.loop.Advance(11 * time.Minute)
	}
	for _, tenant := range tenants {
		h.waitUntil("the upload of "+tenant.Name+" in stage "+stage, func() bool {
			log := h.getLog(tenant.Name)
			isExpired := log.GetStreamExpiry() > log.Start.PreviousCommitTime && log.GetLocalStart().Offset == log.EndOffset
			return log.GetArchive().Uploaded.Covers(log) && (stage != expiredStage || isExpired)
		})
	}
	h.writeCheckpoint()
}

// writeShardedFixture writes what format versions 4 and 5 have added, into each kind of file of each shard.
func writeShardedFixture(t *testing.T, directory string) {
	initializeFixture(t, directory, fixtureShardCount)
	requireNoError(t, os.Mkdir(filepath.Join(directory, archiveDirectoryName), 0o755))
	h, content := openShardedHarness(t, directory, 0, fixtureShardCount), &fixture.Content{}
	for index, name := range []string{"payments", "imports", "orders"} {
		request := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: name, GroupId: uint32(index + 1)}}}
		h.changeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: request}})
		content.Tenants = append(content.Tenants, &fixture.Tenant{Name: name, ID: h.getTenantID(name), Consumers: map[string]fixture.Consumer{}})
	}
	key := h.rotateKey(filepath.Join(directory, keyFileName), content)
	for _, stage := range append([]string{expiredStage}, fixtureStages...) {
		checkpointCount := h.store.GetCheckpointCount()
		for _, tenant := range content.Tenants {
			h.writeStage(tenant, stage)
		}
		content.Tokens = append(content.Tokens, h.issueToken(key, content.Tenants[0].ID, "service of stage "+stage))
		if stage != tailStage {
			h.finishStage(stage, content.Tenants)
			requireNoError(t, content.Save(filepath.Join(directory, archivedContentFileName)))
		} else if h.store.GetCheckpointCount() != checkpointCount {
			t.Fatalf("stage %s is checkpointed, expected it only in the WAL", stage)
		}
	}
	requireNoError(t, content.Save(filepath.Join(directory, contentFileName)))
	closeFixture(h, directory)
}
