package node_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/tools/fixture"
)

// shardedFixtureTime follows the last write of a sharded fixture.
const shardedFixtureTime = 30 * time.Hour

func (h *harness) readPage(tenant *fixture.Tenant, request nodeapi.ReadRequest) (nodeapi.ReadResult, []fixture.Record) {
	h.t.Helper()
	request.TenantID, request.MaxBytes = tenant.ID, 1<<20
	page := requireResult(h, func(done func(nodeapi.ReadResult, *fairlogv1.Failure)) { h.findShard(tenant.Name).Read(request, done) })
	var records []fixture.Record
	for _, stored := range page.Appends {
		positions, headers := stored.ListStreamPositions(), fmt.Sprint(record.DecodeHeaders(stored.Headers))
		for offset, data := range stored.IterateRecords() {
			position := positions[offset-stored.FirstOffset]
			records = append(records, fixture.Record{
				Offset: offset, Version: position.Version, Key: string(stored.Key), Stream: string(position.Name), Data: string(data), Headers: headers,
			})
		}
	}
	return page, records
}

func (h *harness) verifyRecords(tenant *fixture.Tenant) {
	expected, versions := tenant.ListRecords()
	var actual []fixture.Record
	for offset := tenant.StartOffset; offset < tenant.GetEndOffset(); {
		page, records := h.readPage(tenant, nodeapi.ReadRequest{Offset: offset})
		if page.StartOffset != tenant.StartOffset || page.EndOffset != tenant.GetEndOffset() || len(records) == 0 {
			h.t.Fatalf("%s spans offsets %d to %d with %d records at %d, expected %d to %d",
				tenant.Name, page.StartOffset, page.EndOffset, len(records), offset, tenant.StartOffset, tenant.GetEndOffset())
		}
		actual, offset = append(actual, records...), offset+uint64(len(records))
	}
	if !slices.Equal(actual, expected) {
		h.t.Errorf("records of %s = %.40v, expected %.40v", tenant.Name, actual, expected)
	}
	for name, version := range versions {
		isOfOtherStream := func(r fixture.Record) bool { return r.Stream != name }
		var actual []fixture.Record
		for read := (nodeapi.StreamRead{Name: []byte(name)}); read.FromVersion <= version; {
			page, records := h.readPage(tenant, nodeapi.ReadRequest{Stream: &read})
			if page.StreamVersion != version {
				h.t.Errorf("stream %s of %s has version %d, expected %d", name, tenant.Name, page.StreamVersion, version)
			}
			if records = slices.DeleteFunc(records, isOfOtherStream); len(records) == 0 {
				break
			}
			actual, read.FromVersion = append(actual, records...), records[len(records)-1].Version+1
		}
		if expected := slices.DeleteFunc(slices.Clone(expected), isOfOtherStream); !slices.Equal(actual, expected) {
			h.t.Errorf("stream %s of %s = %.40v, expected %.40v", name, tenant.Name, actual, expected)
		}
	}
}

func (h *harness) verifyKeys(tenant *fixture.Tenant) {
	var offset uint64
	for _, a := range tenant.Appends {
		if offset < tenant.StartOffset {
			query := nodeapi.KeyQuery{TenantID: tenant.ID, Key: []byte(a.Key), FirstSentTime: h.getTime().Add(-shardedFixtureTime - time.Hour).UnixNano()}
			response := requireResult(h, func(done func(*fairlogv1.KeyResponse, *fairlogv1.Failure)) {
				h.findShard(tenant.Name).QueryKey(query, done)
			})
			isStored := offset >= tenant.ExpiredOffset && response.State == fairlogv1.KeyResponse_STORED && response.FirstOffset == offset
			if !isStored && response.State != fairlogv1.KeyResponse_EXPIRED {
				h.t.Errorf("lookup of %s = %v, expected EXPIRED, or offset %d unless that is below %d", a.Key, response, offset, tenant.ExpiredOffset)
			}
		} else if result := h.submitStreamAppend(tenant.Name, a, nil, 0); !result.Duplicate || result.FirstOffset != offset {
			h.t.Errorf("retry of %s = %+v, expected a duplicate at offset %d", a.Key, result, offset)
		}
		offset += uint64(len(a.Streams))
	}
	for _, key := range tenant.FencedKeys {
		result := h.submitStreamAppend(tenant.Name, fixture.Append{Key: key, Streams: []string{closedStream}}, nil, 0)
		if result.Failure.GetReason() != fairlogv1.Reason_KEY_FENCED {
			h.t.Errorf("append %s to %s = %+v, expected KEY_FENCED", key, tenant.Name, result)
		}
	}
}

func (h *harness) verifyConsumers(tenant *fixture.Tenant) {
	actual := map[string]fixture.Consumer{}
	for _, consumer := range requireResult(h, func(done func([]*fairlogv1.Consumer, *fairlogv1.Failure)) {
		h.findShard(tenant.Name).ReadConsumers(nodeapi.ConsumerQuery{TenantID: tenant.ID, IsList: true}, done)
	}) {
		actual[consumer.Name] = fixture.Consumer{Offset: consumer.Offset, Generation: consumer.Generation}
	}
	if !maps.Equal(actual, tenant.Consumers) {
		h.t.Errorf("consumers of %s = %v, expected %v", tenant.Name, actual, tenant.Consumers)
	}
}

func (h *harness) verifyTokens(keyPath string, content *fixture.Content) {
	file, err := clusterkey.LoadFile(keyPath)
	requireNoError(h.t, err)
	states := h.metadata.GetKeyStates()
	scope := auth.ScopeConsume
	if content.RetiredKeyID == 0 { // Format version 4 has neither rotations nor consumers.
		scope = auth.ScopeRead
	} else if states.GetActiveId() != content.ActiveKeyID || !slices.Equal(states.GetRetiredIds(), []uint64{content.RetiredKeyID}) ||
		!file.HasRetired(clusterkey.ID(content.RetiredKeyID)) {
		h.t.Errorf("key states = {%v}, expected key %d to be active, and key %d to be retired in the file too", states, content.ActiveKeyID, content.RetiredKeyID)
	}
	verifier := auth.NewVerifier(clusterkey.NewStore(file, h.metadata.GetKeyRestrictions), h.getTime, 1)
	listed, _ := h.metadata.ListIssuedTokens(&metadatapb.IssuedToken{}, 0, len(content.Tokens)+1)
	if len(listed) != len(content.Tokens) {
		h.t.Errorf("listed tokens = %v, expected %d", listed, len(content.Tokens))
	}
	for _, token := range content.Tokens {
		if !slices.ContainsFunc(listed, func(l *metadatapb.IssuedToken) bool {
			return l.Id == token.ID && l.Subject == token.Subject && l.TenantId == token.TenantID && l.KeyId == token.KeyID
		}) {
			h.t.Errorf("listed tokens = %v, expected one like %+v", listed, token)
		}
		claims, err := verifier.Verify(token.Text)
		isValid := err == nil && claims.Subject == token.Subject && claims.TenantID == token.TenantID && claims.HasScope(scope)
		if expected := token.KeyID == content.ActiveKeyID; isValid != expected || !expected && err == nil {
			h.t.Errorf("token %q has claims %+v and error %v, expected validity %t", token.Subject, claims, err, expected)
		}
	}
}

// continueTenant writes each stream at its version and each consumer at its generation, and adds that to tenant.
func (h *harness) continueTenant(tenant *fixture.Tenant) {
	_, versions := tenant.ListRecords()
	a := fixture.Append{Key: tenant.FencedKeys[0], Streams: slices.Sorted(maps.Keys(versions))}
	if result := h.submitStreamAppend(tenant.Name, a, versions, h.resolveKey(tenant.Name, a.Key).FenceToken); result.Failure != nil {
		h.t.Fatalf("append to %s with the versions %v: %v", tenant.Name, versions, result.Failure)
	}
	tenant.Appends, tenant.FencedKeys = append(tenant.Appends, a), tenant.FencedKeys[1:]
	for name, previous := range tenant.Consumers {
		consumer := h.changeConsumer(tenant, nodeapi.ConsumerChange{Name: name, Offset: tenant.GetEndOffset()})
		if tenant.Consumers[name] = (fixture.Consumer{Offset: tenant.GetEndOffset(), Generation: consumer.Generation}); consumer.Generation <= previous.Generation {
			h.t.Errorf("consumer %s of %s has generation %d, expected above %d", name, tenant.Name, consumer.Generation, previous.Generation)
		}
	}
}

// verifyFiles checks that each shard has index runs, a compacted file, floors, and records that only the archive has.
func verifyFiles(t *testing.T, directory string, content *fixture.Content) {
	h := openShardedHarness(t, directory, shardedFixtureTime, fixtureShardCount)
	shardIndexes := map[int]bool{}
	for _, tenant := range content.Tenants {
		stored := h.metadata.GetTenant(tenant.ID)
		index, log := h.engine.GetShardIndex(stored.GroupId), h.getLog(tenant.Name)
		shardIndexes[index] = true
		logs, keys := h.store.Shards[index].Logs.GetStats(), h.store.Shards[index].Keys.GetStats()
		if logs.CompactedBytes == 0 || keys.RunCount < 2 || log.GetStreamExpiry() <= log.FirstTime || log.GetLocalStart().Offset <= log.Start.Offset {
			t.Errorf("%s has logs %+v, keys %+v and log %+v, expected a compacted file, 2 runs, expired entries and evicted records", tenant.Name, logs, keys, log)
		}
	}
	if len(shardIndexes) != fixtureShardCount {
		t.Errorf("the tenants are in the shards %v, expected %d shards", shardIndexes, fixtureShardCount)
	}
}

// verifyShardedFixture opens copies of the fixture in source with several numbers of shards. It checks all content,
// extends it, and checks it again after a restart.
func verifyShardedFixture(t *testing.T, source string) {
	copyFixture := func(t *testing.T) (string, *fixture.Content) {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
		content, err := fixture.Load(filepath.Join(directory, contentFileName))
		requireNoError(t, err)
		return directory, content
	}
	directory, content := copyFixture(t)
	verifyFiles(t, directory, content)
	for _, shardCount := range []int{fixtureShardCount, 1, 2, fixtureShardCount + 1} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			t.Parallel()
			directory, content := copyFixture(t)
			for _, startTime := range []time.Duration{shardedFixtureTime, shardedFixtureTime + 10*time.Minute} {
				h := openShardedHarness(t, directory, startTime, shardCount)
				h.verifyTokens(filepath.Join(directory, keyFileName), content)
				for _, tenant := range content.Tenants {
					if index := h.engine.GetShardIndex(h.metadata.GetTenant(tenant.ID).GroupId); index >= shardCount {
						t.Errorf("%s is in shard %d, expected below %d", tenant.Name, index, shardCount)
					}
					h.verifyRecords(tenant)
					h.verifyKeys(tenant)
					h.verifyConsumers(tenant)
					h.continueTenant(tenant)
				}
				h.writeCheckpoint()
				requireNoError(t, h.store.Close())
			}
		})
	}
}

// Every release must open this fixture, and restore its archive. Never replace it. The engine of 2c5a5ba7 wrote it,
// with writeShardedFixture less its consumers and its key rotation.
func TestVersion4DirectoryOpens(t *testing.T) {
	t.Parallel()
	verifyShardedFixture(t, "testdata/version-4")
}

func TestNewShardedDirectoryOpens(t *testing.T) {
	t.Parallel()
	directory := *fixtureOutput
	if directory == "" {
		directory = t.TempDir()
	}
	writeShardedFixture(t, directory)
	verifyShardedFixture(t, directory)
}
