package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// The histories have appends of equal sizes, so no offset or byte position shows where they diverge.
func TestInterruptedRestoreIsNotContinuedWithAnotherHistory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	address := "file://" + directory
	c := startArchivingCluster(t, 3, address, segmentInterval)
	listLogObjects := func() []string {
		segments, _ := filepath.Glob(directory + "/*/tenants/*/*")
		packs, _ := filepath.Glob(directory + "/*/packs/*/*")
		return append(segments, packs...)
	}
	archiveRecords := func(prefixes ...string) (lines string) {
		for _, prefix := range prefixes {
			record := prefix + strings.Repeat("r", 2<<20)
			_, err := c.appendWithKey("payments", prefix, []byte(record))
			c.requireNoError(err)
			c.waitForEviction("payments")
			lines += record + "\n"
		}
		c.waitForUploads()
		return lines
	}
	c.checkCommand("tenant create payments", "", 0, "")
	kept := archiveRecords("kept")
	c.applyToNodes(c.Terminate, 3)
	earlierPaths := listLogObjects()
	discarded := archiveRecords("old1", "old2")
	c.applyToNodes(c.Kill, 1, 2)
	// A recovery keeps what the bucket has, so these uploads arrive after it.
	latePaths := slices.DeleteFunc(listLogObjects(), func(path string) bool { return slices.Contains(earlierPaths, path) })
	lateDirectory := t.TempDir()
	for _, path := range latePaths {
		c.requireNoError(os.Rename(path, filepath.Join(lateDirectory, filepath.Base(path))))
	}
	c.applyToNodes(c.Restart, 3)
	c.waitForOutput("node recover 3 --accept-data-loss --allow-single-voter", "payments")
	later := archiveRecords("new1", "new2")
	c.applyToNodes(c.Kill, 3)
	for _, path := range latePaths {
		c.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
		c.requireNoError(os.Rename(filepath.Join(lateDirectory, filepath.Base(path)), path))
	}

	target, headName := startRestoreTarget(t), filepath.Base(listLogObjects()[0])
	isAtSecondAppend := make(chan struct{})
	finished := make(chan string)
	go func() {
		finished <- target.restoreIntercepted(address, 0, func(name string, isManifest bool) error {
			if isManifest || filepath.Base(name) != headName {
				return nil
			}
			<-isAtSecondAppend
			return archive.ErrCorrupt
		}).Error
	}()
	target.waitUntil(target.newContext(), "the restore of the first append after the recovery", func() bool {
		tenant, _ := target.sdk.Cluster().GetTenant(target.newContext(), &fairlogv1.GetTenantRequest{Name: "payments"})
		return tenant.GetUsage().GetEndOffset() == 2
	})
	close(isAtSecondAppend)
	if <-finished == "" {
		t.Fatal("the restore has succeeded, expected its interruption")
	}
	target.checkCommand("restore --before-recovery --archive-url "+address, "", exitFailure, "has the history of log epoch")
	target.checkCommand("restore --archive-url "+address, "", 0, "")
	checkRecords := func(expected string) {
		if actual := target.checkCommand("read payments", "", 0, ""); actual != expected {
			t.Errorf("records without their padding = %q, expected %q", strings.ReplaceAll(actual, "r", ""), strings.ReplaceAll(expected, "r", ""))
		}
	}
	checkRecords(kept + later)
	target.checkCommand("tenant delete payments --yes", "", 0, "")
	target.checkCommand("restore --before-recovery --archive-url "+address, "", 0, "")
	checkRecords(kept + discarded)
}
