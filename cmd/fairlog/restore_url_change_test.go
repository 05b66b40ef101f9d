package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/sdk/restore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestRestoreRefusesABucketThatTheClusterHasLeft(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	bucket, err := objectstore.Open(address)
	source.requireNoError(err)
	ids, err := archive.ListIDs(bucket)
	source.requireNoError(err)
	a := archive.Open(bucket, ids[0], 1)
	source.requireNoError(a.PutURLChange(&metadatapb.ArchiveLocation{NextId: 1, Nonce: 9}))
	source.requireNoError(a.PutURLChange(&metadatapb.ArchiveLocation{NextId: 2, Nonce: 7}))
	_, err = restore.OpenSource(bucket, restore.Selection{})
	for _, expected := range []string{"url-changes/0000000000000002-0000000000000007", "copy the objects that it lacks"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("OpenSource error = %v, expected one that contains %q", err, expected)
		}
	}
	source.requireNoError(a.PutLocation(7))
	_, err = restore.OpenSource(bucket, restore.Selection{})
	source.requireNoError(err)
}

func TestChangeOfTheURLToAnOutdatedCopyLosesNoRecord(t *testing.T) {
	t.Parallel()
	original, copied, urlPath := t.TempDir(), t.TempDir(), t.TempDir()+"/url"
	wrapper := urlPath + ".sh"
	if err := errors.Join(os.WriteFile(wrapper, []byte(`FAIRLOG_ARCHIVE_URL=$(cat "`+urlPath+`") exec "$@"`), 0o600),
		os.WriteFile(urlPath, []byte("file://"+original), 0o600)); err != nil {
		t.Fatal(err)
	}
	c := startProcessCluster(t, localcluster.Options{
		NodeCount: 1, GroupCount: 1, NodeWrapper: "sh " + wrapper, ExtraArguments: []string{"--archive-interval=100ms", "--archive-local-age=0"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Pause, 1)
	c.requireNoError(os.CopyFS(copied, os.DirFS(original)))
	c.applyToNodes(c.Resume, 1)
	record := strings.Repeat("r", 2<<20)
	_, err := c.appendWithKey("payments", "key", []byte(record))
	c.requireNoError(err)
	c.waitForEviction("payments")
	c.checkStdout("read payments", record+"\n")
	c.applyToNodes(c.Terminate, 1)
	c.requireNoError(os.WriteFile(urlPath, []byte("file://"+copied), 0o600))
	c.applyToNodes(c.Restart, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.checkStdout("read payments --timeout 3s", record+"\n")
	c.waitForUploads()

	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url file://"+original, "", exitFailure, "has continued in another copy")
	c.requireNoError(os.RemoveAll(original))
	target.checkCommand("restore --archive-url file://"+copied, "", 0, "")
	target.checkStdout("read payments", record+"\n")
}

func TestRestoreRefusesANewBucketBeforeTheSecondCopy(t *testing.T) {
	t.Parallel()
	source, address := startSourceWithOneRecord(t)
	copyDirectory := t.TempDir()
	original, err := objectstore.Open(address)
	source.requireNoError(err)
	bucket, err := objectstore.Open("file://" + copyDirectory)
	source.requireNoError(err)
	source.requireNoError(copyBucketDirectory(original, bucket, ""))
	source.checkCommand("append payments", "second\n", 0, "")
	source.waitForUploads()

	// A node with the new URL stores these objects.
	ids, err := archive.ListIDs(bucket)
	source.requireNoError(err)
	a, location := archive.Open(bucket, ids[0], 1), &metadatapb.ArchiveLocation{NextId: 1 << 40, Nonce: 7}
	source.requireNoError(errors.Join(a.PutLocation(location.Nonce), a.PutURLChange(location)))

	target, commandLine := startRestoreTarget(t), "restore --archive-url file://"+copyDirectory
	target.checkCommand(commandLine, "", exitFailure, "--accept-unverified-copy")
	source.requireNoError(copyBucketDirectory(original, bucket, ""))
	target.checkCommand(commandLine+" --accept-unverified-copy", "", 0, "")
	target.checkStdout("read payments", "first\nsecond\n")
}

func TestRestoreFromABackupOfANewBucketAcceptsOnlyVerifiedTenants(t *testing.T) {
	t.Parallel()
	createBucket := func() (string, objectstore.Bucket) {
		address := "file://" + t.TempDir()
		bucket, err := objectstore.Open(address)
		if err != nil {
			t.Fatal(err)
		}
		return address, bucket
	}
	clusterDirectory := t.TempDir()
	startSource := func(address string) *processCluster {
		return startProcessCluster(t, localcluster.Options{
			NodeCount: 1, GroupCount: 1, Directory: clusterDirectory, ArchiveURL: address,
			ExtraArguments: []string{"--archive-interval=" + packInterval, "--archive-local-age=0"},
		})
	}
	oldAddress, oldBucket := createBucket()
	newAddress, newBucket := createBucket()
	source, target := startSource(oldAddress), startRestoreTarget(t)
	for _, name := range []string{"payments", "refunds", "unwritten"} {
		source.checkCommand("tenant create "+name, "", 0, "")
	}
	source.checkCommand("append refunds", "first\n", 0, "")
	source.waitForUploads()
	source.requireNoError(copyBucketDirectory(oldBucket, newBucket, ""))
	_, err := source.appendWithKey("payments", "segment", make([]byte, 1<<20))
	source.requireNoError(err)
	source.waitForUploads()
	source.waitForEviction("payments") // Otherwise the node uploads the record again.
	source.requireNoError(source.Stop())

	oldDirectory := strings.TrimPrefix(oldAddress, "file://")
	source.requireNoError(os.Rename(oldDirectory, oldDirectory+"-unmounted"))
	source = startSource(newAddress)
	source.waitUntil(source.newContext(), "the status of the move", func() bool {
		output, _ := source.newProcess("status").CombinedOutput()
		return strings.Contains(string(output), "archive finish-move --old-bucket-lost")
	})
	source.checkCommand("archive finish-move", "", exitUsage, "--old-bucket-lost is missing")
	source.checkCommand("archive finish-move --old-bucket-lost", "", 0, "continues in the new bucket")
	source.checkCommand("archive finish-move --old-bucket-lost", "", exitFailure, "no move of the archive waits")
	ids, err := archive.ListIDs(newBucket)
	source.requireNoError(err)
	a, refunds := archive.Open(newBucket, ids[0], 1), &metadatapb.Tenant{Id: source.fetchTenant("refunds").TenantId}
	source.waitUntil(source.newContext(), "the catalog, the list and the segment of the new location", func() bool {
		catalog, _ := a.ReadCatalog()
		head, _ := a.FindHead(refunds)
		names, _ := newBucket.List(ids[0]+"/completions/", "", 1)
		return catalog.GetLocation().GetNextId() != 0 && head.GetEndOffset() == 1 && len(names) == 1
	})
	source.requireNoError(source.Stop())
	restoreBackup := func(expectedCode int, expectedText string) {
		address, backup := createBucket()
		source.requireNoError(copyBucketDirectory(newBucket, backup, ""))
		target.checkCommand("restore --archive-url "+address, "", expectedCode, expectedText)
	}
	restoreBackup(exitFailure, `1 of 3 tenants could not be restored, first "payments": the archived cluster has not verified it`)

	source.requireNoError(os.Rename(oldDirectory+"-unmounted", oldDirectory))
	source.requireNoError(copyBucketDirectory(oldBucket, newBucket, ""))
	source = startSource(newAddress)
	source.waitForUploads()
	restoreBackup(0, "")
	if actual := target.fetchTenant("payments").Usage.GetEndOffset(); actual != 1 {
		t.Errorf("end offset = %d, expected 1", actual)
	}
}

func copyBucketDirectory(source, target objectstore.Bucket, directory string) error {
	names, err := source.List(directory, "", 1000)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			err = errors.Join(err, copyBucketDirectory(source, target, directory+name))
		} else if object, getErr := source.GetSuffix(directory+name, 1<<20); !errors.Is(getErr, objectstore.ErrNotFound) {
			err = errors.Join(err, getErr, target.Put(directory+name, object))
		}
	}
	return err
}
