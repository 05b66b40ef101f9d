package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

var (
	previousBinary        = flag.String("previous-binary", "", "fairlog of an earlier release; scripts/test-upgrade builds it")
	previousFormatVersion = flag.Uint("previous-format-version", 0, "the highest format version of -previous-binary")
)

func startPreviousRelease(t *testing.T, nodeCount int) *processCluster {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary: run scripts/test-upgrade")
	}
	return startProcessCluster(t, localcluster.Options{Binary: *previousBinary, NodeCount: nodeCount, GroupCount: 4})
}

func (c *processCluster) upgradeNode(nodeID uint32) error {
	executable, err := os.Executable()
	c.waitForOutput(fmt.Sprint("node safe-to-stop ", nodeID), "is safe to stop")
	return errors.Join(err, c.Terminate(nodeID), c.SetBinary(nodeID, executable), c.Restart(nodeID), c.WaitUntilReady(c.newContext()))
}

// addressNode returns commandLine for a call that only nodeID receives.
func (c *processCluster) addressNode(nodeID uint32, commandLine string) string {
	return fmt.Sprintf("%s --endpoints %s --token %s", commandLine, c.describeNode(nodeID).GRPCAddress, c.GetAdminToken())
}

// waitForUpgrade waits until every node has the new format version and the same metadata.
func (c *processCluster) waitForUpgrade() {
	c.waitForOutput("status", fmt.Sprintf("format version %d,", metadata.MaxFormatVersion))
	c.waitUntil(c.newContext(), "equal metadata checksums", func() bool {
		status, err := c.GetStatus(c.newContext())
		checksums := map[metadata.Checksum]bool{}
		for _, node := range status.GetNodes() {
			checksum := node.Report.GetMetadataChecksum()
			checksums[metadata.Checksum{Version: checksum.GetVersion(), Value: checksum.GetValue()}] = true
		}
		return err == nil && len(checksums) == 1 && !checksums[metadata.Checksum{}]
	})
}

// The previous release's 'fairlog check' is the load, so its SDK and its HTTP requests meet old, mixed and new nodes.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	const stepTime = 3 * time.Second
	c := startPreviousRelease(t, 6)
	c.checkCommand("tenant create payments", "", 0, "")
	stopAppends := c.startAppends("payments")
	var output bytes.Buffer
	check := exec.CommandContext(t.Context(), *previousBinary, "check", "--duration", "40s",
		"--endpoints", strings.Join(c.GetEndpoints(), ","), "--token", c.GetAdminToken())
	check.Dir, check.Stdout, check.Stderr = c.directory, &output, &output
	c.requireNoError(check.Start())

	for _, node := range c.GetDescription().Nodes {
		time.Sleep(stepTime)
		if node.ID > 1 {
			c.checkCommand(c.addressNode(1, "status"), "", 0, fmt.Sprintf("format version %d,", *previousFormatVersion))
		}
		// Both releases apply these commands, and must get the same metadata.
		for _, nodeID := range []uint32{1, 6} {
			for _, command := range []string{"create mixed-%d-%d", "update mixed-%d-%d --weight 2"} {
				c.checkCommand(c.addressNode(nodeID, "tenant "+fmt.Sprintf(command, node.ID, nodeID)), "", 0, "")
			}
		}
		c.requireNoError(c.upgradeNode(node.ID))
	}
	c.waitForUpgrade()
	c.checkCommand("cluster update --latency-target 25ms", "", 0, "")
	err := check.Wait()
	t.Logf("fairlog check of the previous release:\n%s", &output)
	c.requireNoError(err)
	stopAppends()

	c.requireNoError(errors.Join(c.Terminate(6), c.SetBinary(6, *previousBinary), c.Restart(6)))
	c.waitForLog(6, "format version is 3")
	// A machine with the previous release replaces the disk of node 6.
	c.requireNoError(errors.Join(c.Wipe(6), c.Restart(6)))
	c.waitForOutput("status", fmt.Sprintf("node 6 supports only format version %d", *previousFormatVersion))
}

// A node of the first release copies the fields that it does not know into the command.
func TestHoldDuringAnUpgradeDoesNotSplitTheMetadata(t *testing.T) {
	c := startPreviousRelease(t, 3)
	c.checkCommand("tenant create trial", "", 0, "")
	c.applyToNodes(c.upgradeNode, 3, 2)
	expectedExitCode := 0
	if *previousFormatVersion == 1 {
		expectedExitCode = 1
	}
	c.checkCommand(c.addressNode(1, "tenant update trial --hold"), "", expectedExitCode, "")
	time.Sleep(3 * time.Second) // Without a checkpoint of its metadata, node 1 would replay the command with the new program.
	c.applyToNodes(c.upgradeNode, 1)
	c.waitForUpgrade()
}

func TestDeletionBeforeAnUpgradeDiscardsItsOffsets(t *testing.T) {
	c := startPreviousRelease(t, 3)
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\nb\n", 0, "")
	_, err := c.sdk.Cluster().DeleteTenant(c.newContext(), &fairlogv1.DeleteTenantRequest{Name: "payments"})
	c.requireNoError(err)
	c.applyToNodes(c.upgradeNode, 1, 2, 3)
	c.expectDiscardedOffsetsAfterUpgrade()
}

func TestDeletionDuringAnUpgradeDiscardsItsOffsets(t *testing.T) {
	c := startPreviousRelease(t, 3)
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\nb\n", 0, "")
	c.applyToNodes(c.upgradeNode, 1, 2)
	commandLine := c.addressNode(1, "tenant delete payments --yes")
	if *previousFormatVersion == 1 { // It has no tombstones.
		c.checkCommand(commandLine, "", exitFailure, "deleting a tenant")
		c.checkStdout("read payments", "a\nb\n")
		return
	}
	c.checkCommand(commandLine, "", 0, "")
	c.applyToNodes(c.upgradeNode, 3)
	c.expectDiscardedOffsetsAfterUpgrade()
}

// expectDiscardedOffsetsAfterUpgrade creates the deleted tenant "payments" again, which had 2 records.
func (c *processCluster) expectDiscardedOffsetsAfterUpgrade() {
	c.waitForUpgrade()
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "c\nd\ne\n", 0, "")
	c.checkCommand("read payments --offset 2", "", 1, "POSITION_DISCARDED")
	c.checkStdout("read payments", "c\nd\ne\n")
}
