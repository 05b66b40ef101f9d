package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

// With these intervals, a small log gets a segment within a few seconds, and stays in packs during a whole test.
const segmentInterval, packInterval = "10ms", "500ms"

func startArchivingCluster(t *testing.T, nodeCount int, address, interval string) *processCluster {
	return startProcessCluster(t, localcluster.Options{
		NodeCount: nodeCount, GroupCount: 2, EnableFaultInjection: true,
		ArchiveURL: address, ExtraArguments: []string{"--archive-interval=" + interval, "--archive-local-age=0"},
	})
}

func (c *processCluster) fetchTenant(name string) *fairlogv1.Tenant {
	c.t.Helper()
	tenant, err := c.sdk.Cluster().GetTenant(c.newContext(), &fairlogv1.GetTenantRequest{Name: name})
	c.requireNoError(err)
	return tenant
}

// waitForEviction waits until the archive alone has the records of a tenant.
func (c *processCluster) waitForEviction(name string) {
	c.t.Helper()
	c.waitUntil(c.newContext(), "the eviction of "+name, func() bool {
		usage := c.fetchTenant(name).Usage
		return usage != nil && usage.LocalStartOffset == usage.EndOffset
	})
}

// waitForUploads waits until the archive has every change.
func (c *processCluster) waitForUploads() {
	c.t.Helper()
	c.waitUntil(c.newContext(), "a lag of 0", func() bool {
		status, err := c.sdk.Cluster().GetStatus(c.newContext(), &fairlogv1.GetStatusRequest{})
		leaderCount := 0
		for _, node := range status.GetNodes() {
			for _, replica := range node.Report.GetReplicas() {
				if replica.Role == "leader" && node.Report.Archive.LagSeconds == 0 {
					leaderCount++
				}
			}
		}
		return err == nil && leaderCount == len(status.Groups)+1
	})
}

func (c *processCluster) appendWithKey(tenant, key string, records ...[]byte) (client.AppendResult, error) {
	request := client.AppendRequest{Tenant: tenant, Key: key, Records: records, Headers: map[string]string{"source": key}}
	return c.sdk.Append(c.newContext(), request)
}

// fillTenant stores appends of both classes, of which one exceeds a block and a request of a restore.
func (c *processCluster) fillTenant(name string) {
	c.t.Helper()
	for index, sizeBytes := range []int{10, 0, 1000, 100_000, 3 << 20, 10, 500, 10} {
		data := make([]byte, sizeBytes)
		_, _ = rand.Read(data[:sizeBytes/2])
		_, err := c.appendWithKey(name, fmt.Sprint("key-", index), data, []byte("second"))
		c.requireNoError(err)
	}
}

// readLog returns every field of the records, but not their positions.
func (c *processCluster) readLog(arguments string) string {
	c.t.Helper()
	return positionPattern.ReplaceAllString(c.checkCommand("read --json "+arguments, "", 0, ""), "")
}

var positionPattern = regexp.MustCompile(`"nextPosition":"[^"]*"`)

func (c *processCluster) checkLog(arguments, expected string) {
	c.t.Helper()
	if actual := c.readLog(arguments); actual != expected {
		c.t.Errorf("read %s has %d lines of %d bytes, which differ from the expected %d lines of %d bytes",
			arguments, strings.Count(actual, "\n"), len(actual), strings.Count(expected, "\n"), len(expected))
	}
}

func (c *processCluster) checkReason(description string, err error, expected fairlogv1.Reason) {
	c.t.Helper()
	if actual := client.GetFailure(err).GetReason(); actual != expected {
		c.t.Errorf("%s: error = %v, expected %v", description, err, expected)
	}
}

func TestArchivedRecordsAreServedAsBefore(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startArchivingCluster(t, 3, "file://"+directory, segmentInterval)
	c.checkCommand("tenant create payments --group 1", "", 0, "")
	c.setBucketOutage(true)
	c.fillTenant("payments")
	expected := c.readLog("payments")
	page, err := c.sdk.Read(c.newContext(), client.ReadRequest{Tenant: "payments", Offset: 4})
	c.requireNoError(err)
	since := "payments --since " + page.Records[0].CommitTime.Format(time.RFC3339Nano)
	expectedSince := c.readLog("payments --offset 4")
	c.checkLog(since, expectedSince)
	c.checkLog("payments --since 2200-01-01", "")
	c.waitForOutput("status", "are not archived")

	c.setBucketOutage(false)
	c.waitForEviction("payments")
	c.checkLog("payments", expected)
	c.checkLog(since, expectedSince)
	c.checkCommand("trim payments 5 --yes", "", 0, "deletes 4 of the 16 records")
	c.checkLog("payments", expectedSince)
	c.checkCommand("read payments --offset 3", "", exitFailure, "OFFSET_TRIMMED")

	c.setBucketOutage(true)
	c.checkCommand("tenant delete payments --yes", "", 0, "")
	c.waitForOutput("tenant deletions payments", "not yet; waiting for the archive")
	c.setBucketOutage(false)
	c.checkCommand("tenant deletions payments --wait --json", "", 0, `"pendingNodeIds":[],"archivePending":false`)
	if objects, _ := filepath.Glob(directory + "/*/*/*/*"); len(objects) > 0 {
		t.Errorf("segments and packs after the erasure = %v, expected none", objects)
	}
	for _, node := range c.GetDescription().Nodes {
		c.requireNoError(filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("key-6")) {
				t.Errorf("%s has a key of the erased tenant", path)
			}
			return nil
		}))
	}
}

func (c *processCluster) setBucketOutage(isDown bool) {
	for _, node := range c.GetDescription().Nodes {
		c.requireNoError(c.SetFaults(c.newContext(), node.ID, &fairlogv1.SetFaultsRequest{ArchiveOutage: isDown}))
	}
}

func TestRestoreRebuildsTenantsFromDirectory(t *testing.T) {
	t.Parallel()
	for _, interval := range []string{packInterval, segmentInterval} {
		t.Run(interval, func(t *testing.T) { checkRestore(t, "file://"+t.TempDir(), interval) })
	}
}

// checkRestore restores an archive into a second cluster, and that cluster's archive into a third one.
func checkRestore(t *testing.T, address, interval string, environment ...string) {
	first := startArchivingCluster(t, 1, address, interval)
	first.checkCommand("tenant create payments --weight 7 --limit-rate 90MB --retention-age 30d", "", 0, "")
	first.checkCommand("tenant create empty", "", 0, "")
	first.setBucketOutage(true) // So that the first append is trimmed before its upload.
	first.fillTenant("payments")
	first.checkCommand("trim payments 2 --yes", "", 0, "")
	first.setBucketOutage(false)
	first.waitForUploads()
	first.checkCommand("trim payments 4 --yes", "", 0, "")
	first.checkCommand("tenant update payments --hold", "", 0, "")
	first.checkCommand("resolve payments fenced", "", 0, "")
	if first.waitForUploads(); interval == segmentInterval {
		first.waitForEviction("payments")
	}
	expected, expectedTenant := first.readLog("payments"), first.fetchTenant("payments")
	first.setBucketOutage(true)
	_, err := first.appendWithKey("payments", "lost", nil)
	first.requireNoError(err)
	first.requireNoError(first.Kill(1))
	positionOf := func(offset int) string {
		return fmt.Sprintf("payments --position %d:1:%d", expectedTenant.TenantId, offset)
	}

	checkTenant := func(c *processCluster) {
		c.checkLog("payments", expected)
		c.checkLog(positionOf(4), expected)
		c.checkCommand("read "+positionOf(17), "", exitFailure, "POSITION_DISCARDED")
		actual := c.fetchTenant("payments")
		actual.Usage, actual.GroupId, actual.GuaranteedRate = expectedTenant.Usage, expectedTenant.GroupId, expectedTenant.GuaranteedRate
		if actual.String() != expectedTenant.String() {
			t.Errorf("restored tenant = %v, expected %v", actual, expectedTenant)
		}
		for _, key := range []string{"key-0", "key-1", "key-7"} {
			_, err := c.appendWithKey("payments", key, []byte("other"))
			c.checkReason("append with "+key, err, fairlogv1.Reason_KEY_CONFLICT)
		}
		_, err := c.appendWithKey("payments", "fenced", nil)
		c.checkReason("append with a fenced key", err, fairlogv1.Reason_KEY_FENCED)
	}
	second := startArchivingCluster(t, 3, address, interval)
	second.environment = append(second.environment, environment...)
	var summary struct{ ArchiveID string }
	second.requireNoError(json.Unmarshal([]byte(second.checkCommand("restore --json --archive-url "+address, "", 0, "")),
		&summary))
	second.checkStdout("read empty", "")
	checkTenant(second)
	second.checkCommand(fmt.Sprint("tenant move payments ", 3-second.fetchTenant("payments").GroupId), "", 0, "")
	for _, isDuplicate := range []bool{false, true} {
		if result, err := second.appendWithKey("payments", "lost", nil, nil); err != nil || result.FirstOffset != 16 ||
			result.Duplicate != isDuplicate {
			t.Errorf("retry of the lost append = %+v, error = %v, expected offset 16 and Duplicate=%v", result, err, isDuplicate)
		}
	}
	expected += second.readLog("payments --offset 16")
	second.checkCommand("restore --archive-id "+summary.ArchiveID+" --archive-url "+address, "", 0, "")
	checkTenant(second)
	second.waitForUploads()

	third := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 8})
	third.environment = append(third.environment, environment...)
	output, _ := third.newProcess("restore --archive-url " + address).CombinedOutput()
	secondID := regexp.MustCompile(`[0-9a-f]{16}`).FindString(strings.ReplaceAll(string(output), summary.ArchiveID, ""))
	commandLine := "restore --archive-id " + secondID + " --archive-url " + address
	third.checkCommand(commandLine+" absent", "", exitFailure, `has no tenant "absent"`)
	third.checkCommand(commandLine+" payments", "", 0, "")
	checkTenant(third)
	third.checkCommand("tenant create empty", "", 0, "")
	third.checkCommand(commandLine, "", exitFailure, `tenant "empty" already exists`)
}

// hidePacks moves the packs out of the archive at the file URL address, so that a recovery discards their records.
func hidePacks(t *testing.T, address string) (restorePacks func()) {
	paths, _ := filepath.Glob(strings.TrimPrefix(address, "file://") + "/*/packs/*/*")
	directory := t.TempDir()
	rename := func(oldPath, newPath string) {
		if err := cmp.Or(os.MkdirAll(filepath.Dir(newPath), 0o700), os.Rename(oldPath, newPath)); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range paths {
		rename(path, filepath.Join(directory, filepath.Base(path)))
	}
	return func() {
		for _, path := range paths {
			rename(filepath.Join(directory, filepath.Base(path)), path)
		}
	}
}

func TestRestoreHasTheRecordsThatARecoveryDiscarded(t *testing.T) {
	t.Parallel()
	address := "file://" + t.TempDir()
	// The large records get segments at once. The small one stays in a pack, which hidePacks requires.
	kept, later := strings.Repeat("k", 1<<20)+"\n", strings.Repeat("l", 1<<20)+"\n"
	c := startArchivingCluster(t, 3, address, packInterval)
	c.checkCommand("tenant create payments", "", 0, "")
	c.checkCommand("append payments", kept, 0, "")
	c.waitForEviction("payments")
	c.applyToNodes(c.Terminate, 3)
	c.checkCommand("append payments", "discarded\n", 0, "")
	c.waitForUploads()
	c.applyToNodes(c.Kill, 1, 2)
	c.applyToNodes(c.Restart, 3)
	restorePacks := hidePacks(t, address)
	c.waitForOutput("node recover 3 --accept-data-loss --allow-single-voter", "payments")
	restorePacks()
	c.checkCommand("append payments", later, 0, "")
	c.waitForEviction("payments")
	c.waitForUploads()
	c.checkStdout("read payments", kept+later)

	for flag, expected := range map[string]string{"": kept + later, "--before-recovery": kept + "discarded\n"} {
		restored := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
		restored.checkCommand("restore "+flag+" --archive-url "+address, "", 0, "")
		restored.checkStdout("read payments", expected)
	}
}

func TestRestoreContinuesAfterADamagedObjectIsRepaired(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := startArchivingCluster(t, 1, "file://"+directory, segmentInterval)
	c.checkCommand("tenant create payments", "", 0, "")
	for _, key := range []string{"first", "second", "third"} {
		_, err := c.appendWithKey("payments", key, bytes.Repeat([]byte(key), 200_000))
		c.requireNoError(err)
		c.waitForEviction("payments")
	}
	expected := c.readLog("payments")
	c.waitForUploads()
	segments, _ := filepath.Glob(directory + "/*/tenants/*/*")
	original, err := os.ReadFile(segments[1])
	c.requireNoError(err)
	damaged := bytes.Clone(original)
	damaged[20] ^= 1
	c.requireNoError(os.WriteFile(segments[1], damaged, 0o600))
	c.checkCommand("read payments --offset 1 --timeout 2s", "", exitFailure, "could not read the archive")

	restored := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 1})
	restored.checkCommand("restore --archive-url file://"+directory, "", exitFailure, filepath.Base(segments[1]))
	restored.checkCommand("read payments --timeout 2s", "", exitFailure, `the restore of tenant "payments" has not finished`)
	restored.applyToNodes(restored.Kill, 1)
	restored.applyToNodes(restored.Restart, 1)
	c.requireNoError(os.WriteFile(segments[1], original, 0o600))
	restored.waitForOutput("restore --archive-url file://"+directory, "3           restored")
	restored.checkLog("payments", expected)
}

func TestCheckPassesWithAnArchive(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	faults := " --faults kill,wipe,archive-errors,archive-outage,move-tenant,transfer-leader"
	runner.checkCommand(smallCheck+faults, "", exitUsage, "needs an archive URL")
	runner.checkCommand(smallCheck+"--groups 2 --duration 6s --data-dir . --archive-url file://"+t.TempDir()+faults, "", 0, "comparing a restored cluster")
}

func TestDirectoryOfOneNodeIsNoReasonToDropRecords(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{
		GroupCount: 1, NodeWrapper: "env FAIRLOG_ARCHIVE_URL=file://" + t.TempDir() + "/{id}",
		ExtraArguments: []string{"--archive-interval=" + segmentInterval, "--archive-local-age=0"},
	})
	c.checkCommand("tenant create payments", "", 0, "")
	c.waitForOutput("status", "--archive-url differs between nodes")
	for nodeID := range 3 {
		c.waitForOutput(fmt.Sprint("group transfer-leader 1 ", nodeID+1), "transferred")
		_, err := c.appendWithKey("payments", fmt.Sprint(nodeID), make([]byte, 2<<20))
		c.requireNoError(err)
		time.Sleep(time.Second) // The time of many rounds.
	}
	if usage := c.fetchTenant("payments").Usage; usage.GetLocalStartOffset() != 0 {
		t.Errorf("usage = {%v}, expected every record on the disks", usage)
	}
}
