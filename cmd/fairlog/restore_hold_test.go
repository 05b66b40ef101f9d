package main

import (
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func TestRestoreUnderAnotherKeyKeepsTheRecordsOfAnUnarchivedHold(t *testing.T) {
	t.Parallel()
	address, backupAddress := "file://"+t.TempDir(), "file://"+t.TempDir()
	source, target := startArchivingCluster(t, 1, address, packInterval), startRestoreTarget(t)
	source.checkCommand("tenant create payments --retention-bytes 1000 --yes", "", 0, "")
	source.checkCommand("append payments", "first\n", 0, "")
	source.waitForUploads()
	bucket, err := objectstore.Open(address)
	source.requireNoError(err)
	backup, err := objectstore.Open(backupAddress)
	source.requireNoError(err)
	source.requireNoError(copyBucketDirectory(bucket, backup, ""))
	source.checkCommand("tenant update payments --hold", "", 0, "")

	target.checkCommand("restore --archive-url "+backupAddress, "", 0, "The retention of restored tenants is suspended")
	exceedRetention := func(name string) {
		for range 2 {
			target.checkCommand("append "+name, strings.Repeat("x", 1000)+"\n", 0, "")
		}
	}
	waitForTrim := func(name string) {
		for deadline := time.Now().Add(time.Minute); target.fetchTenant(name).Usage.GetStartOffset() == 0; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("start offset of tenant %q = 0, expected a trim", name)
			}
		}
	}
	exceedRetention("payments")
	target.checkCommand("tenant create control --retention-bytes 1000 --yes", "", 0, "")
	exceedRetention("control")
	waitForTrim("control")
	target.checkCommand("tenant update payments --hold", "", 0, "")
	target.checkCommand("token accept-earlier", "", 0, "")
	target.checkCommand("read payments", "", 0, "first")
	target.checkCommand("tenant update payments --hold=false --yes", "", 0, "")
	waitForTrim("payments")
}
