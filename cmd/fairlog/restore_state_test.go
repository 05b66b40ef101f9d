package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/sdk/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func startRestoreTarget(t *testing.T) *processCluster {
	return startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
}

// interceptedBucket calls intercept before each read of an object, and fails the read with its error.
type interceptedBucket struct {
	objectstore.Bucket
	intercept func(name string, isManifest bool) error
}

func (b interceptedBucket) Get(name string, position int64, destination []byte) error {
	if err := b.intercept(name, false); err != nil {
		return err
	}
	return b.Bucket.Get(name, position, destination)
}

func (b interceptedBucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	if err := b.intercept(name, true); err != nil {
		return nil, err
	}
	return b.Bucket.GetSuffix(name, sizeBytes)
}

// restoreIntercepted restores the only tenant of an archive in this process.
func (c *processCluster) restoreIntercepted(
	address string, stallTimeout time.Duration, intercept func(name string, isManifest bool) error,
) restore.Result {
	c.t.Helper()
	bucket, err := objectstore.Open(address)
	c.requireNoError(err)
	return c.restoreBucket(interceptedBucket{bucket, intercept}, stallTimeout)
}

func (c *processCluster) restoreBucket(bucket objectstore.Bucket, stallTimeout time.Duration) restore.Result {
	c.t.Helper()
	source, err := restore.OpenSource(bucket, restore.Selection{})
	c.requireNoError(err)
	results, err := (&restore.Restore{Source: source, Client: c.sdk, StallTimeout: stallTimeout}).Run(c.newContext())
	c.requireNoError(err)
	return results[0]
}

// startSourceWithOneRecord returns a cluster whose archive has the tenant payments in a pack.
func startSourceWithOneRecord(t *testing.T) (source *processCluster, address string) {
	address = "file://" + t.TempDir()
	source = startArchivingCluster(t, 1, address, packInterval)
	source.checkCommand("tenant create payments --group 1", "", 0, "")
	source.checkCommand("append payments", "first\n", 0, "")
	source.waitForUploads()
	return source, address
}

func TestRestoreAfterARehearsalReportsTheOlderCopy(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	standby := startRestoreTarget(t)
	standby.checkCommand("restore --archive-url "+address, "", 0, "")
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	standby.checkCommand("restore --archive-url "+address, "", exitFailure, "restored up to offset 1, and the archive ends at offset 2")
	standby.checkCommand("tenant delete payments --yes", "", 0, "")
	standby.checkCommand("restore --archive-url "+address, "", 0, "")
	standby.checkStdout("read payments", "first\nsecond\n")
}

func TestRestoreOfARunningSourceReadsTheSettingsAfterTheRecords(t *testing.T) {
	t.Parallel()
	for commandLine, expectedError := range map[string]string{"update payments --hold": "", "delete payments --yes": "has been deleted"} {
		source, address := startSourceWithOneRecord(t)
		target := startRestoreTarget(t)
		changeSource := sync.OnceFunc(func() {
			source.checkCommand("tenant "+commandLine, "", 0, "")
			if source.waitForUploads(); expectedError != "" {
				source.checkCommand("tenant deletions payments --wait", "", 0, "")
			}
		})
		result := target.restoreIntercepted(address, 0, func(name string, _ bool) error {
			if strings.Contains(name, "/packs/") {
				changeSource()
			}
			return nil
		})
		if !strings.Contains(result.Error, expectedError) || expectedError == "" && !target.fetchTenant("payments").Hold {
			t.Errorf("result after %q = %+v, expected the error %q or else a hold", commandLine, result, expectedError)
		}
	}
}

// The added catalog is that of a recovery which has listed the tenant from offset 0, and has not uploaded its log again.
func TestRestoreRefusesARecoveredTenantBeforeItsUpload(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	bucket, err := objectstore.Open(address)
	source.requireNoError(err)
	ids, err := archive.ListIDs(bucket)
	source.requireNoError(err)
	source.applyToNodes(source.Kill, 1)
	a := archive.Open(bucket, ids[0], 1)
	catalog, err := a.ReadCatalog()
	source.requireNoError(err)
	catalog.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: catalog.NextId, LogId: catalog.Tenants[0].LogId, NeedsSegment: true}}
	catalog.MetadataVersion, catalog.NextId = catalog.MetadataVersion+1, catalog.NextId+1
	_, err = a.PutCatalog(catalog, 0)
	source.requireNoError(err)
	startRestoreTarget(t).checkCommand("restore --archive-url "+address, "", exitFailure, "up to offset 0 since its recovery, and up to offset 1 before")
}

func TestRestoreRepeatsTheRequestForAManifest(t *testing.T) {
	t.Parallel()
	_, address := startSourceWithOneRecord(t)
	var failedNames sync.Map
	result := startRestoreTarget(t).restoreIntercepted(address, 0, func(name string, isManifest bool) error {
		if _, hasFailed := failedNames.LoadOrStore(name, true); isManifest && !hasFailed {
			return io.ErrUnexpectedEOF
		}
		return nil
	})
	if result.Error != "" || result.EndOffset != 1 {
		t.Errorf("result = %+v, expected end offset 1", result)
	}
}

// racingBucket omits the packs of group 1 from its first listing of them, as if they had been stored just after it.
type racingBucket struct {
	objectstore.Bucket
	hasListed atomic.Bool
}

func (b *racingBucket) List(directory, after string, limit int) ([]string, error) {
	if strings.HasSuffix(directory, "/packs/1/") && !b.hasListed.Swap(true) {
		return nil, nil
	}
	return b.Bucket.List(directory, after, limit)
}

func TestRestoreFindsAPackThatOneListingMisses(t *testing.T) {
	t.Parallel()
	_, address := startSourceWithOneRecord(t)
	target := startRestoreTarget(t)
	bucket, err := objectstore.Open(address)
	target.requireNoError(err)
	if result := target.restoreBucket(&racingBucket{Bucket: bucket}, 0); result.Error != "" || result.EndOffset != 1 {
		t.Errorf("result = %+v, expected end offset 1", result)
	}
}

func TestRestoreContinuesAtTheSuccessorOfAPausedLeader(t *testing.T) {
	t.Parallel()
	_, address := startSourceWithOneRecord(t)
	target := startProcessCluster(t, localcluster.Options{GroupCount: 1})
	pauseLeader := sync.OnceFunc(func() {
		routes, err := target.sdk.Cluster().GetRoutes(target.newContext(), &fairlogv1.GetRoutesRequest{Tenants: []string{"payments"}})
		target.requireNoError(err)
		target.requireNoError(target.Pause(routes.Groups[0].LeaderNodeId))
		t.Cleanup(func() { target.requireNoError(target.Resume(routes.Groups[0].LeaderNodeId)) })
	})
	result := target.restoreIntercepted(address, 20*time.Second, func(_ string, isManifest bool) error {
		if !isManifest {
			pauseLeader()
		}
		return nil
	})
	if result.Error != "" || result.EndOffset != 1 {
		t.Errorf("result = %+v, expected end offset 1", result)
	}
}

func TestDamagedPackStopsOnlyTheRestoresThatMayNeedIt(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	source.checkCommand("tenant create refunds --group 2", "", 0, "")
	source.waitForUploads()
	source.applyToNodes(source.Kill, 1)
	packs, _ := filepath.Glob(strings.TrimPrefix(address, "file://") + "/*/packs/1/*")
	source.requireNoError(os.WriteFile(packs[0], []byte("damaged"), 0o600))
	target := startRestoreTarget(t)
	target.checkCommand("restore refunds --archive-url "+address, "", 0, "")
	target.checkCommand("restore payments --archive-url "+address, "", exitFailure, filepath.Base(packs[0]))
}

func TestRestoreRefusesABucketWithoutThePackOfAFence(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	pattern := strings.TrimPrefix(address, "file://") + "/*/packs/1/*"
	recordPacks, _ := filepath.Glob(pattern)
	source.checkCommand("resolve payments fenced", "", 0, "")
	source.waitForUploads()
	packs, _ := filepath.Glob(pattern)
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	source.applyToNodes(source.Kill, 1)
	for _, pack := range packs {
		if !slices.Contains(recordPacks, pack) {
			source.requireNoError(os.Remove(pack))
		}
	}
	startRestoreTarget(t).checkCommand("restore --archive-url "+address, "", exitFailure, "in a missing object")
}

func TestRestoreKeepsRevocationsAndTheOffsetsOfDeletedTenants(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	source.checkCommand("tenant create deleted", "", 0, "")
	source.checkCommand("append deleted", "old\n", 0, "")
	for _, commandLine := range []string{"delete deleted --yes", "delete payments --yes", "create payments"} {
		source.checkCommand("tenant "+commandLine, "", 0, "")
	}
	source.checkCommand("append payments", "new\nnew\n", 0, "")
	token, err := source.sdk.Cluster().CreateToken(source.newContext(), &fairlogv1.CreateTokenRequest{Scopes: []string{"read"}})
	source.requireNoError(err)
	source.checkCommand("token revoke "+token.TokenId, "", 0, "")
	source.waitForUploads()

	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	target.waitForLog(1, token.TokenId) // The audit log has each revocation.
	target.checkCommand("tenant create deleted", "", 0, "")
	target.checkCommand("append deleted", "new\nnew\n", 0, "")
	for _, name := range []string{"payments", "deleted"} {
		target.checkCommand("read "+name+" --offset 1", "", exitFailure, "POSITION_DISCARDED")
	}
}

func TestBeforeRecoveryFindsALostTenantAndAnEarlierRecovery(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	c := startArchivingCluster(t, 3, address, "100ms")
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "kept\n", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Terminate, 3)
	c.checkCommand("tenant create lost", "", 0, "")
	for _, name := range []string{"payments", "lost"} {
		c.checkCommand("append "+name, "discarded\n", 0, "")
	}
	c.waitForUploads()
	c.applyToNodes(c.Kill, 1, 2)
	c.applyToNodes(c.Restart, 3)
	restorePacks := hidePacks(t, address)
	c.waitForOutput("node recover 3 --accept-data-loss", "payments")
	restorePacks()
	c.waitForUploads()
	c.applyToNodes(c.Restart, 1, 2)
	c.waitForOutput("node safe-to-stop 3", "is safe to stop")
	c.applyToNodes(c.Kill, 1, 2)
	c.waitForOutput("node recover 3 --accept-data-loss", "payments")
	c.waitForUploads()

	target := startRestoreTarget(t)
	target.checkCommand("restore lost --archive-url "+address, "", exitFailure, "needs --before-recovery")
	target.checkCommand("restore --before-recovery=2 --archive-url "+address, "", exitFailure, "expected at least 2")
	target.checkCommand("restore --before-recovery --archive-url "+address, "", 0, "")
	target.checkStdout("read payments", "kept\ndiscarded\n")
	target.checkStdout("read lost", "discarded\n")
}

func TestErasureRemovesAnInterruptedUpload(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	path := strings.TrimPrefix(address, "file://") + "/.uploads/.interrupted"
	source.requireNoError(os.WriteFile(path, []byte("first"), 0o600))
	source.checkCommand("tenant delete payments --yes", "", 0, "")
	source.checkCommand("tenant deletions payments --wait", "", 0, "")
	if _, err := os.Stat(path); err == nil {
		t.Errorf("%s exists after the erasure", path)
	}
}

func TestArchiveThatOneNodeCreatedAtAWrongURLIsReplaced(t *testing.T) {
	t.Parallel()
	links, shared := t.TempDir(), t.TempDir()
	linkNodes := func(getDirectory func() string) {
		for index := range 3 {
			link := filepath.Join(links, fmt.Sprint(index+1))
			if err := os.Symlink(getDirectory(), link+".new"); err != nil || os.Rename(link+".new", link) != nil {
				t.Fatalf("replace %s: %v", link, err)
			}
		}
	}
	linkNodes(t.TempDir)
	c := startProcessCluster(t, localcluster.Options{
		GroupCount: 1, NodeWrapper: "env FAIRLOG_ARCHIVE_URL=file://" + links + "/{id}",
		ExtraArguments: []string{"--archive-interval=" + segmentInterval, "--archive-local-age=0"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	record := bytes.Repeat([]byte("r"), 2<<20)
	_, err := c.appendWithKey("payments", "key", record)
	c.requireNoError(err)
	c.waitForOutput("status", "--archive-url differs between nodes")
	linkNodes(func() string { return shared })
	c.waitForEviction("payments")
	c.checkStdout("read payments", string(record)+"\n")
}

func TestNodesLeaveABucketOnceOneUsesACopyOfIt(t *testing.T) {
	t.Parallel()
	original, copied, directory := t.TempDir(), t.TempDir(), t.TempDir()
	wrapper := filepath.Join(directory, "wrapper")
	script := `url=$(cat "` + directory + `/$1"); shift; FAIRLOG_ARCHIVE_URL=$url exec "$@"`
	setURL := func(nodeID uint32, bucket string) {
		if err := errors.Join(os.WriteFile(wrapper, []byte(script), 0o600),
			os.WriteFile(filepath.Join(directory, fmt.Sprint(nodeID)), []byte("file://"+bucket), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for index := range uint32(3) {
		setURL(index+1, original)
	}
	c := startProcessCluster(t, localcluster.Options{
		GroupCount: 1, NodeWrapper: "sh " + wrapper + " {id}", ExtraArguments: []string{"--archive-interval=100ms", "--archive-local-age=0"},
	})
	switchNode := func(nodeID uint32) {
		c.applyToNodes(c.Terminate, nodeID)
		setURL(nodeID, copied)
		c.applyToNodes(c.Restart, nodeID)
	}
	c.checkCommand("tenant create payments", "", 0, "")
	c.waitForUploads()
	c.requireNoError(os.CopyFS(copied, os.DirFS(original)))
	switchNode(1)
	c.waitForOutput("group transfer-leader 1 3", "transferred")
	c.waitForOutput("status", "the cluster has continued in another copy")
	record := bytes.Repeat([]byte("r"), 2<<20)
	_, err := c.appendWithKey("payments", "key", record)
	c.requireNoError(err)
	switchNode(2)
	switchNode(3)
	c.waitForEviction("payments")
	c.checkStdout("read payments", string(record)+"\n")
}

func TestUnfinishedRestoreIsDeletedWithoutACount(t *testing.T) {
	t.Parallel()
	c, _ := startRestoreOfOneTenant(t)
	c.checkCommand("tenant delete payments --yes", "", 0, "deletes the unfinished restore")
}

func TestRestoreUnderTheSameKeySuspendsTheEarlierTokens(t *testing.T) {
	t.Parallel()
	c, address := startSourceWithOneRecord(t)
	token, err := c.sdk.Cluster().CreateToken(c.newContext(), &fairlogv1.CreateTokenRequest{Scopes: []string{"read"}})
	c.requireNoError(err)
	commandLine := "read payments --token " + token.Token
	c.checkStdout(commandLine, "first\n")
	bucket := t.TempDir() + "/bucket"
	c.requireNoError(os.Rename(strings.TrimPrefix(address, "file://"), bucket)) // An outage of the bucket.
	_, err = c.sdk.Cluster().RevokeToken(c.newContext(), &fairlogv1.RevokeTokenRequest{TokenId: token.TokenId})
	c.requireNoError(err)
	c.applyToNodes(c.Reinitialize, 1) // A new cluster with the same key.
	c.requireNoError(os.MkdirAll(strings.TrimPrefix(address, "file://"), 0o700))
	c.applyToNodes(c.Restart, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	time.Sleep(time.Second) // An issue time has whole seconds.
	c.checkCommand("restore --archive-url file://"+bucket, "", 0, "token accept-earlier")
	c.checkCommand(commandLine+" --timeout 1s", "", exitFailure, "is suspended")
	c.checkCommand("token accept-earlier", "", 0, "")
	c.checkCommand("restore --archive-url file://"+bucket, "", 0, "")
	c.checkStdout(commandLine, "first\n")
}

func TestInterruptedRestoreHasReportedTheSuspension(t *testing.T) {
	t.Parallel()
	c, address := startSourceWithOneRecord(t)
	c.applyToNodes(c.Reinitialize, 1) // A new cluster with the same key.
	c.applyToNodes(c.Restart, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	bucket, err := objectstore.Open(address)
	c.requireNoError(err)
	ctx, cancel := context.WithCancel(c.newContext())
	defer cancel()
	var stderr strings.Builder
	var outputAtDownload string
	interruptRestore := sync.OnceFunc(func() { // Downloads are concurrent.
		outputAtDownload = stderr.String()
		cancel()
	})
	source, err := restore.OpenSource(interceptedBucket{bucket, func(_ string, isManifest bool) error {
		if !isManifest {
			interruptRestore()
		}
		return nil
	}}, restore.Selection{})
	c.requireNoError(err)
	command := newRestoreCommand()
	command.SetContext(ctx)
	command.SetErr(&stderr)
	_, err = runRestore(command, &restore.Restore{Source: source, Client: c.sdk})
	if expected := "Every earlier token is suspended"; !errors.Is(err, context.Canceled) || !strings.Contains(outputAtDownload, expected) {
		t.Errorf("error = %v, stderr at the first download = %q, expected a cancellation and %q", err, outputAtDownload, expected)
	}
}

func TestRestoreUnderAnotherKeySuspendsNoToken(t *testing.T) {
	t.Parallel()
	_, address := startSourceWithOneRecord(t)
	target := startRestoreTarget(t)
	token, err := target.sdk.Cluster().CreateToken(target.newContext(), &fairlogv1.CreateTokenRequest{Scopes: []string{"read"}})
	target.requireNoError(err)
	time.Sleep(time.Second) // An issue time has whole seconds.
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	target.checkStdout("read payments --token "+token.Token, "first\n")
}

func TestTenantThatIsRestoredUnderANewIDRefusesTheEpochOfADeletedNamesake(t *testing.T) {
	t.Parallel()
	_, otherAddress := startSourceWithOneRecord(t)
	source, address := startSourceWithOneRecord(t)
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+otherAddress, "", 0, "") // Only the first archive's tenants keep their IDs.
	target.checkCommand("tenant delete payments --yes", "", 0, "")
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	target.checkCommand("read payments --offset 1 --log-epoch 1", "", exitFailure, "POSITION_DISCARDED")
	target.checkStdout("read payments", "first\nsecond\n")
}

func TestTenantThatIsRestoredUnderItsIDRefusesTheEpochOfADeletedNamesake(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()
	target := startRestoreTarget(t)
	target.checkCommand("tenant create payments", "", 0, "")
	target.checkCommand("append payments", "interim\ninterim\n", 0, "")
	target.checkCommand("tenant delete payments --yes", "", 0, "")
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	for _, commandLine := range []string{"read payments --offset 1", "tail payments --limit 1 --offset 1", "trim payments 2 --yes", "append payments --expected-offset 2"} {
		target.checkCommand(commandLine+" --log-epoch 1", "x\n", exitFailure, "deleted and created again")
	}
	target.checkCommand("append payments --expected-offset 2 --log-epoch 1", strings.Repeat("x", 1<<20)+"\n", exitFailure, "deleted and created again")

	ctx := target.newContext()
	connection, err := target.sdk.ConnectNode(ctx, 1)
	target.requireNoError(err)
	service := fairlogv1.NewLogServiceClient(connection)
	request := &fairlogv1.AppendRequest{Tenant: "payments", IdempotencyKey: "key", Records: [][]byte{nil}, LogEpoch: 1, ExpectedOffset: new(uint64(2)), RequestId: 1}
	_, readErr := service.Read(ctx, &fairlogv1.ReadRequest{Tenant: "payments", LogEpoch: 1, Offset: 1})
	_, trimErr := service.Trim(ctx, &fairlogv1.TrimRequest{Tenant: "payments", LogEpoch: 1, Offset: 1})
	_, appendErr := service.Append(ctx, request)
	tailStream, err := service.Tail(ctx, &fairlogv1.TailRequest{Positions: []*fairlogv1.TailPosition{{Tenant: "payments", LogEpoch: 1, Offset: 1}}})
	target.requireNoError(err)
	page, err := tailStream.Recv()
	target.requireNoError(err)
	appendStream, err := service.AppendStream(ctx)
	target.requireNoError(err)
	target.requireNoError(appendStream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{request}}))
	var batch *fairlogv1.AppendResultBatch
	for len(batch.GetResults()) == 0 {
		batch, err = appendStream.Recv()
		target.requireNoError(err)
	}
	for method, result := range map[string]any{"Read": readErr, "Trim": trimErr, "Append": appendErr, "Tail": page, "AppendStream": batch} {
		if !strings.Contains(fmt.Sprint(result), "deleted and created again") {
			t.Errorf("%s without a tenant_id = %v, expected a refusal", method, result)
		}
	}
	archived, err := source.sdk.Read(ctx, client.ReadRequest{Tenant: "payments", MaxBytes: 1})
	target.requireNoError(err)
	if result, err := target.sdk.Read(ctx, client.ReadRequest{Tenant: "payments", Position: archived.NextPosition}); err != nil || len(result.Records) != 1 {
		t.Errorf("a read at the archived position %v = %v, %v, expected one record", archived.NextPosition, result, err)
	}
}
