package main

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// runReleasedCLI runs commandLine with the program of formatVersion, and returns its output.
func (c *processCluster) runReleasedCLI(formatVersion uint32, commandLine string) (string, error) {
	process := exec.CommandContext(c.newContext(), getReleaseBinary(c.t, formatVersion), strings.Fields(commandLine)...)
	process.Dir, process.Env = c.directory, c.environment
	output, err := process.CombinedOutput()
	return string(output), err
}

// transferLeadership also waits for the replica on nodeID to catch up.
func (c *processCluster) transferLeadership(groupID, nodeID uint32) {
	c.checkNodeCommand(fmt.Sprintf("group transfer-leader %d %d", groupID, nodeID), 0, "")
}

// Node 1 runs this release and leads group 1. Node 2 runs the previous release and leads group 2.
func TestUpgradeCopiesLogsBetweenReleases(t *testing.T) {
	t.Parallel()
	runForRollingUpgrades(t, testLogCopiesBetweenReleases)
}

func testLogCopiesBetweenReleases(t *testing.T, previousVersion uint32) {
	archiveURL := "file://" + t.TempDir()
	c := startProcessCluster(t, localcluster.Options{
		Binary: getReleaseBinary(t, previousVersion), NodeCount: 3, GroupCount: 2,
		ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=100ms"},
	})
	expectedRecords := ""
	checkPayments := func(c *processCluster) {
		t.Helper()
		c.checkStdout("read payments", expectedRecords)
		c.checkCommand("lookup payments trimmed", "", 0, "")
	}
	appendPayment := func(record string) {
		t.Helper()
		c.checkCommand("append payments", record+"\n", 0, "")
		expectedRecords += record + "\n"
		checkPayments(c)
		c.waitForUploads()
	}
	movePayments := func(groupID uint32) {
		t.Helper()
		c.transferLeadership(1, 1)
		c.transferLeadership(2, 2)
		c.checkCommand(fmt.Sprint("tenant move payments ", groupID), "", 0, "")
	}
	c.checkCommand("tenant create payments --group 2", "", 0, "")
	_, err := c.appendWithKey("payments", "trimmed", []byte("trimmed"))
	c.requireNoError(err)
	c.checkCommand("trim payments 1 --yes", "", 0, "")
	appendPayment("previous release")

	c.applyToNodes(c.Terminate, 1)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 1)
	movePayments(1)
	appendPayment("moved to this release")
	c.applyToNodes(c.Terminate, 3)
	c.requireNoError(errors.Join(c.Wipe(3), c.Restart(3)))
	c.transferLeadership(1, 3)
	appendPayment("snapshot to the previous release")
	movePayments(2)
	appendPayment("moved to the previous release")
	c.waitForOutput("node safe-to-stop 1", "is safe to stop")
	c.applyToNodes(c.Terminate, 1)
	c.requireNoError(errors.Join(c.Wipe(1), c.Restart(1)))
	c.transferLeadership(2, 1)
	appendPayment("snapshot to this release")

	restoreCommand := "restore --archive-url " + archiveURL
	restoreWithThisCLI := func(formatVersion uint32) {
		t.Helper()
		target := startRelease(t, formatVersion, 1)
		target.checkCommand(restoreCommand, "", 0, "")
		checkPayments(target)
	}
	restoreWithThisCLI(previousVersion)
	target := startRestoreTarget(t)
	if output, err := target.runReleasedCLI(previousVersion, restoreCommand); err != nil {
		t.Fatalf("the previous release's restore of format version %d: %v: %s", previousVersion, err, output)
	}
	checkPayments(target)

	c.applyToNodes(c.Terminate, 2, 3)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 2, 3)
	c.waitForUpgrade()
	movePayments(1)
	appendPayment("after the upgrade")
	restoreWithThisCLI(previousVersion)
	restoreWithThisCLI(metadata.MaxFormatVersion)
	target = startRestoreTarget(t)
	// It fails at once at a pack, but retries a segment until --timeout.
	if output, err := target.runReleasedCLI(metadata.FormatVersion3, restoreCommand+" --timeout 15s"); err == nil || !strings.Contains(output, "has format version 2, expected 1") {
		t.Errorf("c141ecf's restore of this release's archive: error = %v, output = %q, expected a refusal of the version", err, output)
	}
}

func TestUpgradeRestoresTheArchiveOfEachRelease(t *testing.T) {
	t.Parallel()
	for _, formatVersion := range []uint32{metadata.FormatVersion2, metadata.FormatVersion3, metadata.FormatVersion4} { // The first release has no archive.
		t.Run(fmt.Sprint("formatVersion=", formatVersion), func(t *testing.T) {
			archiveURL := "file://" + t.TempDir()
			c := startProcessCluster(t, localcluster.Options{
				Binary: getReleaseBinary(t, formatVersion), NodeCount: 1, GroupCount: 1,
				ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=100ms"},
			})
			c.checkCommand("tenant create payments", "", 0, "")
			_, err := c.appendWithKey("payments", "first", []byte("a"), []byte("b"))
			c.requireNoError(err)
			c.waitForUploads()
			target := startRestoreTarget(t)
			target.checkCommand("restore --archive-url "+archiveURL, "", 0, "")
			target.checkStdout("read payments", "a\nb\n")
			target.checkCommand("lookup payments first", "", 0, "")
		})
	}
}
