package usagehistory

import (
	"os"
	"testing"
	"time"
)

// corruptBlockFile flips a bit in the last chunk of the node's file with fileIndex.
func (n *testNode) corruptBlockFile(fileIndex int) {
	path := n.directory.getPath((*n.directory.names.Load())[fileIndex])
	data, err := os.ReadFile(path)
	n.cluster.requireNoError(err)
	data[len(data)-1] ^= 1
	n.cluster.requireNoError(os.WriteFile(path, data, 0o600))
}

func TestCopyReplacesADamagedFile(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.nodes[1].addAppends(0, 2*time.Millisecond, 7)
	c.nodes[1].addAppends(time.Minute, 2*time.Millisecond, 7, 7)
	c.flushNodes()
	const secondRow = "14:01 count=2 p99=2 nodes=[1]; "
	c.nodes[1].corruptBlockFile(0)
	c.expectRows("the original is damaged", "14:00 count=1 p99=2 nodes=[1]; "+secondRow+"missing=[]")
	c.nodes[2].isEarlierRelease = true
	c.expectRows("the copy's node cannot select blocks", secondRow+"missing=[1]")
	c.nodes[2].isEarlierRelease = false
	c.nodes[2].corruptBlockFile(0)
	c.expectRows("both files are damaged", secondRow+"missing=[1]")
}

func TestEarlierRevisionReplacesADamagedCopy(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.nodes[1].addAppends(0, 2*time.Millisecond, 7)
	c.flushNodes()
	restoreBackup := c.nodes[1].createBackup()
	c.nodes[1].addAppends(30*time.Second, 2*time.Millisecond, 7)
	c.flushNodes()
	restoreBackup()
	c.nodes[2].corruptBlockFile(0)
	c.expectRows("the later revision is damaged", "14:00 count=1 p99=2 nodes=[1]; missing=[1]")
}

func TestPagesCountPartlyDamagedFilesOnce(t *testing.T) {
	const tenantCount, minuteCount = 4000, 4
	c, tenantIDs := startCluster(t, 3, 0), make([]uint64, tenantCount)
	for index := range tenantIDs {
		tenantIDs[index] = uint64(index + 1)
	}
	for minute := range minuteCount {
		c.nodes[1].addAppends(time.Duration(minute)*time.Minute, time.Millisecond, tenantIDs...)
	}
	c.flushNodes()
	c.nodes[1].corruptBlockFile(0)
	c.nodes[1].corruptBlockFile(2)
	for isSummary, expectedCount := range map[bool]int{false: 1, true: minuteCount} {
		rows, missingNodeIDs := c.queryAllPages(0, isSummary)
		if expected := tenantCount * minuteCount / expectedCount; len(rows) != expected || len(missingNodeIDs) > 0 {
			t.Errorf("summary=%t: row count = %d, missing nodes = %v, expected %d and none", isSummary, len(rows), missingNodeIDs, expected)
		}
		for _, row := range rows {
			if int(row.PointCount) != expectedCount {
				t.Fatalf("summary=%t: row = %v, expected point_count %d", isSummary, row, expectedCount)
			}
		}
	}
}
