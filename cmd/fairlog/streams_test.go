package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestStreamsThroughTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 2})
	c.checkCommand("tenant create ledger", "", 0, "")
	c.checkStdout("read-stream ledger a=b --current-version", "0\n")
	transfer := "append ledger --key t1 --stream a=b --stream other --expected-version a=b=0 --expected-version unwritten=0"
	c.checkCommand(transfer, "1\nx\n", 0, "appended 2 records")
	c.checkCommand(transfer, "1\nx\n", 0, "duplicate")
	c.checkCommand("append ledger --stream other --expected-version a=b=0", "y\n", 1, `VERSION_MISMATCH: stream "a=b" has version 1, expected 0`)
	c.checkCommand("append ledger --stream a=b --expected-version a=b=1", "2\n3\n", 0, "")
	c.checkCommand("append ledger --stream a --stream b", "1\n2\n3\n", 1, "streams has 2 names")
	c.checkCommand("append ledger --expected-version 3", "1\n", exitUsage, "STREAM=VERSION")
	c.checkStdout("read-stream ledger a=b", "1\n2\n3\n")
	c.checkStdout("read-stream ledger a=b --backward --from-version 2", "2\n1\n")
	c.checkCommand("read ledger --offset 3 --json", "", 0, `"stream":"a=b","streamVersion":"3"`)

	c.checkCommand("trim ledger 2 --yes", "", 0, "")
	c.checkStdout("read-stream ledger a=b", "2\n3\n")
	c.checkCommand("read-stream ledger a=b --from-version 1", "", 1, "OFFSET_TRIMMED")
	c.checkStdout("read-stream ledger other", "")
	c.checkStdout("read-stream ledger other --current-version", "1\n")
}

func TestKeyOfAnAppendWithOtherStreamsIsAConflict(t *testing.T) {
	t.Parallel()
	archiveURL := "file://" + t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, GroupCount: 2, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	c.checkCommand("tenant create ledger --group 1", "", 0, "")
	const transfer = "-100\n+100\n"
	variants := []string{"", "--stream a --stream b", "--stream b --stream a", "--stream a --stream c", "--stream a"}
	for keyIndex, streams := range variants {
		c.checkCommand(fmt.Sprintf("append ledger --key k%d %s", keyIndex, streams), transfer, 0, "appended 2 records")
	}
	checkRetries := func(c *processCluster) {
		for keyIndex := range variants {
			for index, streams := range variants {
				if commandLine := fmt.Sprintf("append ledger --key k%d %s", keyIndex, streams); index == keyIndex {
					c.checkCommand(commandLine+" --expected-version other=7", transfer, 0, "duplicate")
				} else {
					c.checkCommand(commandLine, transfer, exitFailure, "KEY_CONFLICT")
				}
			}
		}
	}
	checkRetries(c)
	c.checkCommand("trim ledger 4 --yes", "", 0, "")
	c.checkCommand("tenant move ledger 2", "", 0, "")
	checkRetries(c)
	c.waitForUploads()
	target := startRestoreTarget(t)
	target.checkCommand("restore --archive-url "+archiveURL, "", 0, "")
	checkRetries(target)
}

// Each append is retried at leaders of both releases, and after the upgrade.
func TestRetryOfAnAppendWithStreamsIsADuplicateThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.FormatVersion4, 3)
	c.checkCommand("tenant create ledger --group 1", "", 0, "")
	keyCount := 0
	appendAndRetry := func() {
		keyCount++
		for index := range keyCount {
			expectedText := fmt.Sprint("offset ", index)
			c.checkCommand(fmt.Sprintf("append ledger --key k%d --stream a", index), "record\n", 0, expectedText)
		}
	}
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		for _, leaderID := range []uint32{1, 3} {
			c.transferLeadership(1, leaderID)
			appendAndRetry()
		}
		c.applyToNodes(c.Terminate, nodeID)
		c.startNodesWithRelease(metadata.MaxFormatVersion, nodeID)
		c.requireNoError(c.WaitUntilReady(c.newContext()))
	}
	c.waitForUpgrade()
	appendAndRetry()
	appendAndRetry()
	c.checkCommand(fmt.Sprintf("append ledger --key k%d --stream b", keyCount-1), "record\n", exitFailure, "KEY_CONFLICT")
}

// getStream returns the HTTP status of a read of the stream "/".
func (c *processCluster) getStream(nodeID uint32, token string) int {
	request, err := http.NewRequestWithContext(c.newContext(), http.MethodGet, "http://"+c.describeNode(nodeID).HTTPAddress+"/v1/tenants/ledger/streams/%2F", nil)
	c.requireNoError(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	c.requireNoError(err)
	c.requireNoError(response.Body.Close())
	return response.StatusCode
}

func TestReadStreamNeedsTheReadScopeOfItsTenant(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1})
	c.checkCommand("tenant create ledger", "", 0, "")
	c.checkCommand("tenant create other", "", 0, "")
	for arguments, expected := range map[string]int{
		"ledger --scopes read": http.StatusOK, "ledger --scopes append": http.StatusForbidden, "other --scopes read": http.StatusForbidden,
	} {
		token := strings.TrimSpace(c.checkCommand("token create --tenant "+arguments, "", 0, ""))
		for nodeID := uint32(1); nodeID <= 3; nodeID++ {
			if actual := c.getStream(nodeID, token); actual != expected {
				t.Errorf("status at node %d with a token of %s = %d, expected %d", nodeID, arguments, actual, expected)
			}
		}
	}
}

func TestLargestAppendWithStreamsIsStoredRestoredAndErased(t *testing.T) {
	t.Parallel()
	archiveURL := "file://" + t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 3, GroupCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	c.checkCommand("tenant create ledger", "", 0, "")
	const frequentName = "secret-account-xxxxxxxxxxxxxxxxxxxxxxxxxxxxx"
	request := client.AppendRequest{Tenant: "ledger", Headers: map[string]string{"h": strings.Repeat("v", fairlogv1.MaxHeaderBytes-1)}}
	for index := range fairlogv1.MaxStreamRecordCount {
		request.Records = append(request.Records, fmt.Append(nil, index))
		if request.Streams = append(request.Streams, frequentName); index < fairlogv1.MaxAppendStreamCount-1 {
			request.Streams[index] = fmt.Sprintf("secret-account-%0240d", index)
		}
	}
	_, err := c.sdk.Append(c.newContext(), request)
	c.requireNoError(err)
	for expected, versions := range map[string]map[string]uint64{
		"100 distinct names": {"other": 0}, "bytes of names": {request.Streams[0]: 1, request.Streams[1]: 1, request.Streams[2]: 1},
	} {
		request.ExpectedVersions = versions
		if _, err := c.sdk.Append(c.newContext(), request); client.GetFailure(err).GetReason() != fairlogv1.Reason_TOO_LARGE || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected TOO_LARGE with %q", err, expected)
		}
	}

	restored := startProcessCluster(t, localcluster.Options{NodeCount: 1})
	c.waitForUploads()
	restored.checkCommand("restore --archive-url "+archiveURL, "", 0, "")
	restored.checkCommand(fmt.Sprintf("append ledger --stream %s --expected-version %[1]s=901", frequentName), "last\n", 0, "")
	restored.checkStdout("read-stream ledger --backward --limit 3 "+frequentName, "last\n999\n998\n")

	containsNames := func() (isFound bool) {
		for _, directory := range []string{c.describeNode(1).DataDirectory, strings.TrimPrefix(archiveURL, "file://")} {
			_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // A file can be deleted meanwhile.
				content, _ := os.ReadFile(path)
				isFound = isFound || bytes.Contains(content, []byte("secret-account-"))
				return nil
			})
		}
		return isFound
	}
	if !containsNames() {
		t.Fatal("no file has the names before the deletion")
	}
	c.checkCommand("tenant delete ledger --yes", "", 0, "")
	c.waitUntil(c.newContext(), "the erasure of the names", func() bool { return !containsNames() })
}

func TestReadOfAnArchivedStreamDownloadsOnlyItsBlocks(t *testing.T) {
	t.Parallel()
	const appendCount, streamCount, recordBytes = 1024, 256, 64 << 10
	c := startArchivingCluster(t, 1, "file://"+t.TempDir(), segmentInterval)
	c.checkCommand("tenant create ledger", "", 0, "")
	writer, record := c.sdk.NewWriter("ledger", client.WriterOptions{}), make([]byte, recordBytes)
	_, _ = rand.Read(record)
	for index := range appendCount { // Each expects the version that an earlier append, which may be in flight, produces.
		name := fmt.Sprint(index % streamCount)
		request := client.AppendRequest{Records: [][]byte{record}, Streams: []string{name}, ExpectedVersions: map[string]uint64{name: uint64(index / streamCount)}}
		writer.AppendAsync(c.newContext(), request, func(client.AppendResult, error) {})
	}
	c.requireNoError(writer.Flush(c.newContext()))
	c.waitForEviction("ledger")
	countDownloadedBytes := func() uint64 {
		report, err := c.sdk.Cluster().GetNodeReport(c.newContext(), &fairlogv1.GetNodeReportRequest{})
		c.requireNoError(err)
		return report.Archive.DownloadedBytes
	}
	earlierBytes := countDownloadedBytes()
	page, err := c.sdk.ReadStream(c.newContext(), client.ReadStreamRequest{Tenant: "ledger", Stream: "7"})
	c.requireNoError(err)
	const expectedCount, maxBytesPerRecord = appendCount / streamCount, 3 << 19
	if actual := countDownloadedBytes() - earlierBytes; len(page.Records) != expectedCount || actual == 0 || actual > expectedCount*maxBytesPerRecord {
		t.Errorf("downloaded %d bytes for %d records, expected one block for each of %d", actual, len(page.Records), expectedCount)
	}
}

func TestBenchTracksStreamVersionsAcrossALeaderChange(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t)
	runner.writeFile("streams.yaml", `duration: 3s
cluster: {nodes: 3, groups: 1}
faults: [{at: 1s, kind: kill, target: "leader_of:1"}]
populations:
  - {name: open, tenants: 2, streams: 1050, rate: 100, record_bytes: 200, records_per_append: 2, clients: 1}
  - {name: closed, tenants: 1, streams: 150, concurrency: 4, max_appends: 2000, record_bytes: 200, retry: {attempts: 20}}`)
	runner.checkCommand("bench streams.yaml", "", 0, "PASSED")
	runner.checkCommand("bench streams.yaml --set populations.open.streams=1 --set faults=[]", "", 1, "streams is 1, too few")
}

func TestStreamsAreRefusedUntilTheUpgradeIsComplete(t *testing.T) {
	t.Parallel()
	c := startRelease(t, metadata.MinFormatVersion, 3)
	c.checkCommand("tenant create ledger", "", 0, "")
	c.checkCommand("append ledger", "trimmed\n", 0, "")
	c.checkCommand("trim ledger 1 --yes", "", 0, "")
	tenant, err := c.sdk.Cluster().GetTenant(c.newContext(), &fairlogv1.GetTenantRequest{Name: "ledger"})
	c.requireNoError(err)
	request := client.AppendRequest{Tenant: "ledger", Records: [][]byte{{1}}, Streams: []string{"account"}, ExpectedVersions: map[string]uint64{"account": 7}}
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		for _, leaderID := range []int{1, 3} {
			c.waitForOutput(fmt.Sprintf("group transfer-leader %d %d", tenant.GroupId, leaderID), "")
			for _, request.Bulk = range []bool{false, true} {
				if _, err := c.sdk.Append(c.newContext(), request); !errors.Is(err, client.ErrNotStored) || !strings.Contains(err.Error(), "upgrade every node") {
					t.Fatalf("error with %d upgraded nodes = %v, expected a refusal that asks for the upgrade", nodeID-1, err)
				}
			}
			if status := c.getStream(1, c.GetAdminToken()); status == http.StatusOK || status == http.StatusGone {
				t.Fatalf("status of a read with %d upgraded nodes = %d, expected a refusal", nodeID-1, status)
			}
		}
		c.applyToNodes(c.Terminate, nodeID)
		c.startNodesWithRelease(metadata.MaxFormatVersion, nodeID)
		c.requireNoError(c.WaitUntilReady(c.newContext()))
	}
	c.waitForUpgrade()
	c.checkCommand("append ledger --stream account --expected-version account=0", "first\n", 0, "at offset 1")
}

func TestRestoreOfStreamsNeedsAnUpgrade(t *testing.T) {
	t.Parallel()
	earlier, archiveURL := startRelease(t, metadata.FormatVersion4, 1), "file://"+t.TempDir()
	c := startProcessCluster(t, localcluster.Options{NodeCount: 1, ArchiveURL: archiveURL, ExtraArguments: []string{"--archive-interval=20ms"}})
	c.checkCommand("tenant create ledger", "", 0, "")
	c.checkCommand("append ledger --stream account", "first\n", 0, "")
	c.waitForUploads()
	earlier.checkCommand("restore --archive-url "+archiveURL, "", 1, "streams need format version 5")
}
