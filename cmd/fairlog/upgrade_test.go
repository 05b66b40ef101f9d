package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

var releaseDirectory = flag.String("release-directory", "", "has FORMAT_VERSION/fairlog of each earlier release; scripts/test-upgrade builds it")

// getReleaseBinary returns the program whose highest format version is formatVersion.
func getReleaseBinary(t *testing.T, formatVersion uint32) string {
	if *releaseDirectory == "" {
		t.Skip("needs -release-directory: run scripts/test-upgrade")
	}
	if formatVersion < metadata.MaxFormatVersion {
		return filepath.Join(*releaseDirectory, fmt.Sprint(formatVersion), "fairlog")
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

func startRelease(t *testing.T, formatVersion uint32, nodeCount int) *processCluster {
	return startProcessCluster(t, localcluster.Options{Binary: getReleaseBinary(t, formatVersion), NodeCount: nodeCount, GroupCount: 4})
}

func runForOlderReleases(t *testing.T, test func(t *testing.T, formatVersion uint32)) {
	for formatVersion := metadata.FormatVersion1; formatVersion < metadata.MinFormatVersion; formatVersion++ {
		t.Run(fmt.Sprint("formatVersion=", formatVersion), func(t *testing.T) { test(t, formatVersion) })
	}
}

// runForRollingUpgrades runs test for each earlier release whose nodes run beside this one.
func runForRollingUpgrades(t *testing.T, test func(t *testing.T, formatVersion uint32)) {
	for formatVersion := metadata.MinFormatVersion; formatVersion < metadata.MaxFormatVersion; formatVersion++ {
		t.Run(fmt.Sprint("formatVersion=", formatVersion), func(t *testing.T) {
			t.Parallel()
			test(t, formatVersion)
		})
	}
}

// startNodesWithRelease starts nodes that are down.
func (c *processCluster) startNodesWithRelease(formatVersion uint32, nodeIDs ...uint32) {
	binary := getReleaseBinary(c.t, formatVersion)
	c.applyToNodes(func(nodeID uint32) error { return errors.Join(c.SetBinary(nodeID, binary), c.Restart(nodeID)) }, nodeIDs...)
}

func (c *processCluster) waitForFormatVersion(formatVersion uint32) {
	c.waitForOutput("status", fmt.Sprintf("format version %d,", formatVersion))
}

// addressNode returns commandLine for a call that only nodeID receives.
func (c *processCluster) addressNode(nodeID uint32, commandLine string) string {
	return fmt.Sprintf("%s --endpoints %s --token %s", commandLine, c.describeNode(nodeID).GRPCAddress, c.GetAdminToken())
}

// waitForUpgrade waits until every node has the new format version and the same metadata.
func (c *processCluster) waitForUpgrade() {
	c.waitForFormatVersion(metadata.MaxFormatVersion)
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
	t.Parallel()
	runForRollingUpgrades(t, testRollingUpgradeUnderLoad)
}

func testRollingUpgradeUnderLoad(t *testing.T, previousVersion uint32) {
	const stepTime = 3 * time.Second
	options := localcluster.Options{Binary: getReleaseBinary(t, previousVersion), NodeCount: 6, GroupCount: 4}
	if previousVersion >= metadata.FormatVersion4 {
		options.ArchiveURL, options.ExtraArguments = "file://"+t.TempDir(), []string{"--shards=2", "--archive-interval=1s"}
	}
	c := startProcessCluster(t, options)
	c.checkCommand("tenant create payments", "", 0, "")
	stopAppends := c.startAppends("payments")
	var output bytes.Buffer
	check := exec.CommandContext(t.Context(), getReleaseBinary(t, previousVersion), "check", "--duration", "40s",
		"--endpoints", strings.Join(c.GetEndpoints(), ","), "--token", c.GetAdminToken())
	check.Dir, check.Stdout, check.Stderr = c.directory, &output, &output
	c.requireNoError(check.Start())

	for _, node := range c.GetDescription().Nodes {
		time.Sleep(stepTime)
		if node.ID > 1 {
			c.checkCommand(c.addressNode(1, "status"), "", 0, fmt.Sprintf("format version %d,", previousVersion))
		}
		// Both releases apply these commands, and must get the same metadata.
		for _, nodeID := range []uint32{1, 6} {
			for _, command := range []string{
				"create kept-%d-%d", "update kept-%d-%d --weight 2 --hold", // The final checksums cover only the tenants that remain.
				"create deleted-%d-%d", "update deleted-%d-%d --hold", "update deleted-%d-%d --hold=false", "delete deleted-%d-%d --yes",
			} {
				c.checkCommand(c.addressNode(nodeID, "tenant "+fmt.Sprintf(command, node.ID, nodeID)), "", 0, "")
			}
		}
		c.waitForOutput(fmt.Sprint("node safe-to-stop ", node.ID), "is safe to stop")
		c.applyToNodes(c.Terminate, node.ID)
		c.startNodesWithRelease(metadata.MaxFormatVersion, node.ID)
		c.requireNoError(c.WaitUntilReady(c.newContext()))
	}
	c.waitForUpgrade()
	c.checkCommand("cluster update --latency-target 25ms", "", 0, "")
	err := check.Wait()
	t.Logf("fairlog check of the previous release:\n%s", &output)
	c.requireNoError(err)
	stopAppends()

	c.applyToNodes(c.Terminate, 6)
	c.startNodesWithRelease(previousVersion, 6)
	c.waitForLog(6, fmt.Sprint("format version is ", metadata.MaxFormatVersion))
	// A machine with the previous release replaces the disk of node 6.
	c.requireNoError(errors.Join(c.Wipe(6), c.Restart(6)))
	c.waitForOutput("status", fmt.Sprint("node 6 supports only format version ", previousVersion))
}

// A kill leaves commands in each WAL, which the new program replays by the old rules.
func TestUpgradeWithAllNodesStopped(t *testing.T) {
	t.Parallel()
	runForOlderReleases(t, func(t *testing.T, formatVersion uint32) {
		c := startRelease(t, formatVersion, 3)
		for _, name := range []string{"payments", "deleted"} {
			c.checkCommand("tenant create "+name, "", 0, "")
			_, err := c.appendWithKey(name, "key", []byte("a"), []byte("b"))
			c.requireNoError(err)
		}
		_, err := c.sdk.Cluster().DeleteTenant(c.newContext(), &fairlogv1.DeleteTenantRequest{Name: "deleted"})
		c.requireNoError(err)
		c.applyToNodes(c.Kill, 1, 2, 3)
		c.startNodesWithRelease(metadata.MaxFormatVersion, 1, 2, 3)
		c.waitForUpgrade()

		if result, err := c.appendWithKey("payments", "key", []byte("a"), []byte("b")); err != nil || !result.Duplicate {
			t.Errorf("result of a repeated append = %+v, %v, expected a duplicate", result, err)
		}
		c.checkCommand("append payments", "c\n", 0, "")
		c.checkStdout("read payments", "a\nb\nc\n")
		c.checkCommand("tenant create deleted", "", 0, "")
		c.checkCommand("append deleted", "c\nd\ne\n", 0, "")
		c.checkCommand("read deleted --offset 2", "", exitFailure, "POSITION_DISCARDED")
		c.checkStdout("read deleted", "c\nd\ne\n")
	})
}

func TestUpgradeWithAllNodesStoppedAndOneDead(t *testing.T) {
	t.Parallel()
	runForOlderReleases(t, func(t *testing.T, formatVersion uint32) {
		c := startRelease(t, formatVersion, 4)
		c.checkCommand("tenant create payments", "", 0, "")
		stopAppends := c.startAppends("payments")
		c.applyToNodes(c.Kill, 1)
		stopAppends()
		expected := c.checkCommand("read payments", "", 0, "")
		c.applyToNodes(c.Terminate, 2, 3, 4)
		c.startNodesWithRelease(metadata.MaxFormatVersion, 2, 3, 4)
		if formatVersion == metadata.FormatVersion1 { // It left no continuity mark.
			for _, nodeID := range []uint32{3, 4} { // They share groups with node 1.
				c.waitForOutput("status", fmt.Sprintf("run 'fairlog node confirm-disk %d'", nodeID))
				c.checkNodeCommand(fmt.Sprint("node confirm-disk ", nodeID), 0, "")
			}
		}
		c.waitForFormatVersion(metadata.MinFormatVersion)
		c.checkStdout("read payments", expected)
		c.checkCommand("append payments", "c\n", 0, "")
		c.checkNodeCommand("node remove 1", 0, "")
		c.waitForFormatVersion(metadata.MaxFormatVersion)
	})
}

func TestRollingUpgradeFromAnOlderReleaseIsRefused(t *testing.T) {
	t.Parallel()
	runForOlderReleases(t, func(t *testing.T, formatVersion uint32) {
		c := startRelease(t, formatVersion, 3)
		c.checkCommand("tenant create payments", "", 0, "")
		c.applyToNodes(c.Terminate, 3)
		c.startNodesWithRelease(metadata.MaxFormatVersion, 3)
		refusal := fmt.Sprintf("node 1 supports only format version %d, and this release runs only beside version 3 or later: stop every node", formatVersion)
		c.waitForLog(3, refusal)
		c.waitForOutput(c.addressNode(3, "status"), refusal)
		c.checkCommand(c.addressNode(1, "node safe-to-stop 2"), "", exitNegativeAnswer, "")
		c.checkCommand(c.addressNode(1, "append payments"), "a\n", 0, "")

		c.applyToNodes(c.Terminate, 1, 2)
		c.startNodesWithRelease(metadata.MaxFormatVersion, 1, 2)
		c.waitForUpgrade()
		c.checkStdout("read payments", "a\n")
	})
}

// Node 6 is down, so c141ecf keeps format version 2. Node 4 has no replica of the metadata group.
func TestRollingUpgradeBelowTheMinimumFormatVersionIsRefused(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion2, 6)
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\n", 0, "")
	c.applyToNodes(c.Terminate, 1, 2, 3, 4, 5, 6)
	c.startNodesWithRelease(metadata.MinFormatVersion, 1, 2, 3, 5)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 4)
	const refusal = "the cluster has format version 2, and this release serves from version 3"
	c.waitForLog(4, refusal)
	c.waitForOutput(c.addressNode(1, "status"), refusal)

	c.applyToNodes(c.Terminate, 1, 2, 3, 5)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 1, 2, 3, 5)
	c.waitForFormatVersion(metadata.MinFormatVersion)
	c.checkStdout("read payments", "a\n")
	c.startNodesWithRelease(metadata.MaxFormatVersion, 6)
	c.waitForUpgrade()
}

// Node 3 is down, which delays the raise of the format version.
func TestMoveOfTheArchiveDuringAnUpgradeWaitsForTheFormatVersion(t *testing.T) {
	t.Parallel()
	original, copied, wrapper := t.TempDir(), t.TempDir(), t.TempDir()+"/wrapper.sh"
	selectBucket := func(directory string) error {
		return os.WriteFile(wrapper, []byte(`FAIRLOG_ARCHIVE_URL="file://`+directory+`" exec "$@"`), 0o600)
	}
	if err := selectBucket(original); err != nil {
		t.Fatal(err)
	}
	c := startProcessCluster(t, localcluster.Options{
		Binary: getReleaseBinary(t, metadata.FormatVersion3), NodeCount: 3, GroupCount: 1,
		NodeWrapper: "sh " + wrapper, ExtraArguments: []string{"--archive-interval=100ms"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\n", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Terminate, 1, 2, 3)
	c.requireNoError(errors.Join(os.CopyFS(copied, os.DirFS(original)), selectBucket(copied)))
	c.startNodesWithRelease(metadata.MaxFormatVersion, 1, 2)
	c.checkCommand("append payments", "b\n", 0, "")
	c.waitForOutput("status", "a move of the archive needs format version 4")
	c.startNodesWithRelease(metadata.MaxFormatVersion, 3)
	c.waitForOutput("status", "run one node with the earlier --archive-url")
	c.checkCommand("archive finish-move --old-bucket-lost", "", 0, "")
	c.waitForUploads()
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url file://"+copied, "", 0, "")
	target.checkStdout("read payments", "a\nb\n")
}

// The metadata leader is upgraded, and the responses of its peers to PING have no version.
func TestErasureEndsDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{
		Binary: getReleaseBinary(t, metadata.FormatVersion3), NodeCount: 3, GroupCount: 1,
		ArchiveURL: "file://" + t.TempDir(), ExtraArguments: []string{"--archive-interval=100ms"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", "a\n", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Terminate, 1)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 1)
	c.requireNoError(c.WaitUntilReady(c.newContext()))
	c.checkNodeCommand("group transfer-leader 0 1", 0, "")
	c.checkCommand("tenant delete payments --yes", "", 0, "")
	c.checkCommand("tenant deletions payments --wait", "", 0, "")
}

// c141ecf would ignore the flags, and acknowledge writes on one disk although the command says otherwise.
func TestRecoveryNeedsAnUpgradeOfTheSurvivor(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion3, 3)
	c.checkCommand("tenant create payments", "", 0, "")
	c.applyToNodes(c.Kill, 1)
	c.checkCommand("append payments", "kept\n", 0, "")
	c.applyToNodes(c.Kill, 2)
	c.waitForOutput("status", "is lost: node 1 is down, node 2 is down")
	for _, command := range []string{"recover", "confirm-disk"} {
		c.checkCommand("node "+command+" 3 --accept-data-loss", "", exitFailure, "node 3 runs an earlier release")
	}
	c.applyToNodes(c.Kill, 3)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 3)
	c.waitForOutput("node recover 3 --accept-data-loss", "Rebuilt groups [0 1 2 3 4]")
	c.checkStdout("read payments", "kept\n")
	c.checkCommand("append payments", "refused\n", exitFailure, "has one voter after a recovery")
}

// An API client does not make the CLI's check.
func TestUpgradedNodeForwardsNoRecoveryToAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion3, 6)
	c.applyToNodes(c.Kill, 4)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 4)
	c.waitForOutput(c.addressNode(4, "status"), "format version 3,")
	connection, err := c.sdk.ConnectNode(c.newContext(), 4)
	c.requireNoError(err)
	service := fairlogv1.NewClusterServiceClient(connection)
	_, recoveryErr := service.RecoverNode(c.newContext(), &fairlogv1.RecoverNodeRequest{NodeId: 3, AcceptDataLoss: true})
	_, confirmationErr := service.ConfirmDisk(c.newContext(), &fairlogv1.ConfirmDiskRequest{NodeId: 3, AcceptDataLoss: true})
	for _, actual := range []error{recoveryErr, confirmationErr} {
		if expected := "node 3 runs an earlier release"; !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("error = %v, expected %q", actual, expected)
		}
	}
}

// Nodes 2 and 4 are intact and upgraded, but cannot object while they are down.
func TestSurvivorRefusesARecoveryBesideDownNodesBeforeItsUpgrade(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion3, 6)
	c.applyToNodes(c.Kill, 2, 4, 6)
	c.startNodesWithRelease(metadata.MaxFormatVersion, 2, 4, 6)
	c.waitForOutput(c.addressNode(6, "status"), "format version 3,")
	c.applyToNodes(c.Kill, 1, 2, 3, 4)
	connection, err := c.sdk.ConnectNode(c.newContext(), 5)
	c.requireNoError(err)
	var response *fairlogv1.RecoverNodeResponse
	c.waitUntil(c.newContext(), "a recovery or its refusal", func() bool {
		response, err = fairlogv1.NewClusterServiceClient(connection).RecoverNode(c.newContext(), &fairlogv1.RecoverNodeRequest{NodeId: 5, AcceptDataLoss: true})
		return len(response.GetGroups()) > 0 || strings.Contains(fmt.Sprint(err), "can have later metadata")
	})
	knownissue.ExpectFailure(t, "released-survivor-ignores-down-nodes", err == nil, "the recovery has rebuilt %v, expected a refusal", response.GetGroups())
}
