package main

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestRestoreUnderAnotherKeyKeepsTheRecordsOfAnUnarchivedHold(t *testing.T) {
	address, backupAddress := "file://"+t.TempDir(), "file://"+t.TempDir()
	source, target := startArchivingCluster(t, 1, address, packInterval), startRestoreTarget(t)
	source.checkCommand("tenant create payments --retention-age 10s", "", 0, "")
	source.checkCommand("append payments", "first\n", 0, "")
	source.waitForUploads()
	bucket, err := objectstore.Open(address)
	source.requireNoError(err)
	backup, err := objectstore.Open(backupAddress)
	source.requireNoError(err)
	source.requireNoError(copyBucketDirectory(bucket, backup, ""))
	source.checkCommand("tenant update payments --hold", "", 0, "")

	target.checkCommand("restore --archive-url "+backupAddress, "", 0, "")
	var startOffset uint64
	for deadline := time.Now().Add(time.Minute); startOffset == 0 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		startOffset = target.fetchTenant("payments").Usage.GetStartOffset()
	}
	knownissue.ExpectFailure(t, "restore-under-new-key-applies-stale-retention", startOffset > 0, "start offset = %d, expected 0", startOffset)
}
