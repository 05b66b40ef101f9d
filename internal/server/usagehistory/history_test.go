package usagehistory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/usage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

var testStart = time.Date(2027, 1, 8, 14, 0, 0, 0, time.UTC)

// testCluster is a ring of histories, each of which sends its copies to the next.
type testCluster struct {
	testing.TB
	nodes map[uint32]*testNode
}

type testNode struct {
	*History
	cluster *testCluster
	options Options
	isDown  bool

	isEarlierRelease bool // Its responses list no blocks.
}

func startCluster(t testing.TB, nodeCount uint32, minuteCount int) *testCluster {
	c := &testCluster{t, map[uint32]*testNode{}}
	for id := uint32(1); id <= nodeCount; id++ {
		c.nodes[id] = &testNode{cluster: c, options: Options{
			FS: vfs.NewOS(), Directory: filepath.Join(t.TempDir(), "usage"), Source: Source{id, 1},
			Logger: slog.New(slog.DiscardHandler), MinuteCount: minuteCount,
		}}
		c.nodes[id].restartHistory()
	}
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (n *testNode) restartHistory() {
	var err error
	n.History, err = Open(n.options)
	n.cluster.requireNoError(err)
}

func (n *testNode) ChooseUsageCopyNode() uint32 {
	if len(n.cluster.nodes) == 1 {
		return 0
	}
	return n.source.NodeID%uint32(len(n.cluster.nodes)) + 1
}

func (n *testNode) SendUsageBlock(_ context.Context, nodeID uint32, block *fairlogv1.UsageBlock) error {
	if n.cluster.nodes[nodeID].isDown {
		return errors.New("the node is down")
	}
	n.cluster.nodes[nodeID].AddCopy(block)
	return nil
}

// flushNodes stores every added period and every copy.
func (c *testCluster) flushNodes() {
	ctx, cancel := context.WithCancel(c.Context())
	cancel()
	for range 2 {
		for _, node := range c.nodes {
			node.Run(ctx, node)
		}
	}
}

// addAppends adds one period with one point append for each of tenantIDs.
func (n *testNode) addAppends(sinceStart, latency time.Duration, tenantIDs ...uint64) {
	recorder := usage.Recorder{OnPeriod: n.AddPeriod}
	recorder.Tick(testStart.Add(sinceStart).UnixNano(), 20*time.Millisecond)
	for _, tenantID := range tenantIDs {
		meter := recorder.NewMeter(tenantID)
		meter.CountPoint(600, latency, true)
	}
	recorder.EndPeriod()
}

// queryAllPages selects the 8 days from testStart on.
func (c *testCluster) queryAllPages(tenantID uint64, isSummary bool) (rows []*fairlogv1.UsageRow, missingNodeIDs []uint32) {
	request := &fairlogv1.GetUsageHistoryRequest{From: timestamppb.New(testStart), Summary: isSummary}
	readNode := func(
		ctx context.Context, nodeID uint32, request *fairlogv1.GetNodeUsageRequest,
	) (*fairlogv1.GetNodeUsageResponse, error) {
		if c.nodes[nodeID].isDown {
			return nil, errors.New("the node is down")
		}
		response, err := c.nodes[nodeID].ReadRecords(ctx, request)
		if c.nodes[nodeID].isEarlierRelease {
			for _, source := range append(response.CopiedSources, response.Source) {
				source.Blocks = nil
			}
		}
		return response, err
	}
	for {
		query, err := NewQuery(request, tenantID, testStart.AddDate(0, 0, 8))
		c.requireNoError(err)
		page := query.CollectPage(c.Context(), slices.Collect(maps.Keys(c.nodes)), readNode)
		if rows = append(rows, page.Rows...); len(page.Rows) > maxPageRowCount {
			c.Errorf("row count of a page = %d, expected at most %d", len(page.Rows), maxPageRowCount)
		}
		if request.PageToken = page.NextPageToken; page.NextPageToken == "" {
			return rows, page.MissingNodeIds
		}
	}
}

// expectRows compares the rows of tenant 7, and the missing nodes.
func (c *testCluster) expectRows(description, expected string) {
	c.Helper()
	rows, missingNodeIDs := c.queryAllPages(7, false)
	actual := ""
	for _, row := range rows {
		actual += fmt.Sprintf("%s count=%d p99=%v nodes=%v; ", row.StartTime.AsTime().Format("15:04"), row.PointCount, row.P99Ms, row.NodeIds)
	}
	if actual += fmt.Sprint("missing=", missingNodeIDs); actual != expected {
		c.Errorf("%s: rows = %q, expected %q", description, actual, expected)
	}
}

func TestHistorySurvivesRestartsAndTheLossOfANode(t *testing.T) {
	c := startCluster(t, 3, 0)
	first := c.nodes[1]
	first.addAppends(2*time.Minute, 89*time.Millisecond, 6, 7, 8)
	c.nodes[2].isDown = true
	c.flushNodes()
	c.nodes[2].isDown = false
	c.nodes[2].addAppends(2*time.Minute+10*time.Second, 2*time.Millisecond, 7)
	c.flushNodes()
	first.restartHistory()
	first.addAppends(2*time.Minute+50*time.Second, 2*time.Millisecond, 7, 7)
	first.addAppends(3*time.Minute, 2*time.Millisecond, 7)
	c.flushNodes()

	const expected = "14:02 count=4 p99=89 nodes=[1 2]; 14:03 count=1 p99=2 nodes=[1]; missing="
	c.expectRows("all nodes up", expected+"[]")
	first.isDown = true
	c.expectRows("node 1 down", expected+"[1]")
	first.isDown, first.options.Directory, first.options.Source.DiskID = false, t.TempDir(), 2
	first.restartHistory()
	c.expectRows("node 1 on an empty disk", expected+"[]")
	delete(c.nodes, 1)
	c.expectRows("node 1 removed", expected+"[]")
}

// createBackup copies the node's history, and returns a function that restarts the node on that copy.
func (n *testNode) createBackup() (restoreBackup func()) {
	directory := n.cluster.TempDir()
	n.cluster.requireNoError(os.CopyFS(directory, os.DirFS(n.options.Directory)))
	return func() {
		n.options.Directory = directory
		n.restartHistory()
	}
}

func TestCopiesReplaceTheBlocksThatARestoredNodeLacks(t *testing.T) {
	c := startCluster(t, 3, 0)
	first := c.nodes[1]
	first.addAppends(0, 2*time.Millisecond, 7)
	c.flushNodes()
	restoreBackup := first.createBackup()
	first.addAppends(time.Minute, 2*time.Millisecond, 7, 7)
	first.addAppends(2*time.Minute, 2*time.Millisecond, 7, 7)
	c.flushNodes()
	restoreBackup()
	first.addAppends(2*time.Minute+30*time.Second, 2*time.Millisecond, 7)
	c.flushNodes()
	c.expectRows("after the restore",
		"14:00 count=1 p99=2 nodes=[1]; 14:01 count=2 p99=2 nodes=[1]; 14:02 count=3 p99=2 nodes=[1]; missing=[]")
}

func TestNodeOfAnEarlierReleaseCausesNoDoubleCount(t *testing.T) {
	for _, nodeID := range []uint32{1, 2} { // The source, and the node with the copy.
		c := startCluster(t, 3, 0)
		c.nodes[nodeID].isEarlierRelease = true
		c.nodes[1].addAppends(0, 2*time.Millisecond, 7)
		c.flushNodes()
		c.expectRows(fmt.Sprint("node ", nodeID), "14:00 count=1 p99=2 nodes=[1]; missing=[]")
	}
}

func TestCopyCompletesTheMinuteOfABackup(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.nodes[1].addAppends(0, 2*time.Millisecond, 7)
	c.flushNodes()
	restoreBackup := c.nodes[1].createBackup()
	c.nodes[1].addAppends(30*time.Second, 2*time.Millisecond, 7)
	c.flushNodes()
	restoreBackup()
	c.expectRows("after the restore", "14:00 count=2 p99=2 nodes=[1]; missing=[]")
	c.nodes[1].addAppends(50*time.Second, 2*time.Millisecond, 7)
	c.flushNodes()
	c.nodes[1].restartHistory()
	c.nodes[2].restartHistory()
	c.expectRows("after a later block and restarts", "14:00 count=3 p99=2 nodes=[1]; missing=[]")
}

func TestBackupWithTwoRevisionsOfABlockCountsTheLater(t *testing.T) {
	c, backupDirectory := startCluster(t, 1, 0), t.TempDir()
	node := c.nodes[1]
	for _, sinceStart := range []time.Duration{0, 30 * time.Second} {
		node.addAppends(sinceStart, 2*time.Millisecond, 7)
		c.flushNodes()
		c.requireNoError(os.CopyFS(backupDirectory, os.DirFS(node.options.Directory)))
	}
	node.options.Directory = backupDirectory
	node.restartHistory()
	c.expectRows("after the restore", "14:00 count=2 p99=2 nodes=[1]; missing=[]")
	if files, err := os.ReadDir(backupDirectory); len(files) != 1 {
		t.Errorf("files = %v, %v, expected 1", files, err)
	}
}

func TestPagesHaveEachRowOnce(t *testing.T) {
	c, random := startCluster(t, 3, 0), rand.New(rand.NewPCG(1, 2))
	countsByMinute, countsByTenant := map[rowKey]uint64{}, map[rowKey]uint64{}
	for sinceStart := time.Duration(0); sinceStart < 2*time.Minute; sinceStart += 30 * time.Second {
		for index, appendCount := range []int{6000, 300, 1} {
			tenantIDs := make([]uint64, appendCount)
			for index := range tenantIDs {
				tenantIDs[index] = 1 + random.Uint64N(6000)
				countsByMinute[rowKey{GetMinute(testStart.Add(sinceStart)), tenantIDs[index]}]++
				countsByTenant[rowKey{GetMinute(testStart), tenantIDs[index]}]++
			}
			c.nodes[uint32(index+1)].addAppends(sinceStart, time.Millisecond, tenantIDs...)
		}
	}
	c.flushNodes()
	c.nodes[2].isDown = true
	for isSummary, expected := range map[bool]map[rowKey]uint64{false: countsByMinute, true: countsByTenant} {
		rows, _ := c.queryAllPages(0, isSummary)
		if len(rows) != len(expected) {
			t.Fatalf("summary=%t: row count = %d, expected %d", isSummary, len(rows), len(expected))
		}
		for index, key := range slices.SortedFunc(maps.Keys(expected), compareRowKeys) {
			if row := rows[index]; (rowKey{GetMinute(row.StartTime.AsTime()), row.TenantId}) != key || row.PointCount != expected[key] {
				t.Fatalf("summary=%t: row %d = %v, expected %v with %d appends", isSummary, index, row, key, expected[key])
			}
		}
	}
}

func TestOnlyLaterMinutesExpireAMinute(t *testing.T) {
	c := startCluster(t, 1, 3)
	for _, sinceStart := range []time.Duration{0, time.Minute, 10_000 * time.Hour, -10_000 * time.Hour, 2 * time.Minute} {
		c.nodes[1].addAppends(sinceStart, time.Millisecond, 7)
	}
	c.flushNodes()
	c.expectRows("after two clock jumps", "14:01 count=1 p99=1 nodes=[1]; 14:02 count=1 p99=1 nodes=[1]; missing=[]")
	if files, err := os.ReadDir(c.nodes[1].options.Directory); len(files) != 3 {
		t.Errorf("files = %v, %v, expected 3", files, err)
	}
}

func TestFullDiskDelaysSavingButNotQueries(t *testing.T) {
	c := startCluster(t, 1, 0)
	node, disk := c.nodes[1], vfs.NewFaulty(vfs.NewOS(), vfs.DiskModel{})
	disk.SetFaults(vfs.Faults{DiskFull: true})
	node.options.FS = disk
	node.restartHistory()
	node.addAppends(0, time.Millisecond, 7)
	c.flushNodes()
	if actual := len(node.unsaved.listPending()); actual != 1 {
		t.Errorf("unsaved block count = %d, expected 1", actual)
	}
	c.expectRows("full disk", "14:00 count=1 p99=1 nodes=[1]; missing=[]")
	disk.SetFaults(vfs.Faults{})
	c.flushNodes()
	node.restartHistory()
	c.expectRows("after a restart", "14:00 count=1 p99=1 nodes=[1]; missing=[]")
}

func TestOutboxDropsItsOldestBlocksAtItsLimit(t *testing.T) {
	var blocks outbox
	data := make([]byte, maxOutboxBytes/4-blockOverheadBytes)
	for minute := range int64(100) {
		blocks.addDelivery(&delivery{block: &fairlogv1.UsageBlock{Minute: minute, Data: data}})
	}
	if pending := blocks.listPending(); len(pending) != 4 || pending[0].block.Minute != 96 {
		t.Errorf("outbox has %d blocks from minute %d, expected 4 from minute 96", len(pending), pending[0].block.Minute)
	}
}

func TestEveryDamagedByteIsReported(t *testing.T) {
	c := startCluster(t, 1, 0)
	node := c.nodes[1]
	node.addAppends(0, time.Millisecond, 7)
	c.flushNodes()
	path := node.directory.getPath((*node.directory.names.Load())[0])
	valid, err := os.ReadFile(path)
	c.requireNoError(err)
	for index := range valid {
		flipped := slices.Clone(valid)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, valid[:index]} {
			c.requireNoError(os.WriteFile(path, damaged, 0o600))
			c.expectRows(fmt.Sprint("damage at byte ", index), "missing=[1]")
		}
	}
}

func TestFormatVersion1IsRead(t *testing.T) {
	c := startCluster(t, 1, 0)
	c.nodes[1].options.Directory = "testdata/version-1"
	c.nodes[1].restartHistory()
	c.expectRows("fixture", "14:02 count=201 p99=90 nodes=[1]; missing=[]")
}

// measurePeriod returns a period in which each tenant has 1,000 appends with log-normal latencies around 4 ms.
func measurePeriod(tenantCount uint64) (period usage.Period) {
	recorder := usage.Recorder{OnPeriod: func(ended usage.Period) { period = ended }}
	recorder.Tick(testStart.UnixNano(), 20*time.Millisecond)
	for tenantID := range tenantCount {
		meter := recorder.NewMeter(2*tenantID + 1)
		meter.GuaranteedRate = 85_000
		for range 1000 {
			meter.CountPoint(1300, time.Duration(4e6*math.Exp(rand.NormFloat64()/2)), true)
		}
	}
	recorder.EndPeriod()
	return period
}

// BenchmarkStoreMinute has all work off the event loop for a node that leads 2,500 tenants, without the RPC of the copy.
func BenchmarkStoreMinute(b *testing.B) {
	c, period := startCluster(b, 2, 0), measurePeriod(2500)
	for b.Loop() {
		for range time.Minute / usage.PeriodDuration {
			c.nodes[1].AddPeriod(period)
			c.flushNodes()
			period.StartUnixNano += int64(usage.PeriodDuration)
		}
	}
	b.ReportMetric(float64(len(encodeBlock(c.nodes[1].openBlocks[0].tenants)))/2500, "bytes/tenant")
}

// BenchmarkQueryWeek reads 7 days of a node that leads 250 tenants.
func BenchmarkQueryWeek(b *testing.B) {
	c, data := startCluster(b, 1, 0), encodeBlock(measurePeriod(250).Tenants)
	for minute := range int64(7 * 24 * 60) {
		block := &fairlogv1.UsageBlock{Minute: GetMinute(testStart) + minute, NodeId: 1, DiskId: 1, Data: data}
		c.requireNoError(c.nodes[1].directory.saveBlock(b.Context(), &delivery{block: block}))
	}
	for name, tenantID := range map[string]uint64{"minutes of one tenant": 251, "summary of all": 0} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c.queryAllPages(tenantID, tenantID == 0)
			}
		})
	}
}
