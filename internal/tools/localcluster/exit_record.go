package localcluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// The launcher confirms a disk only if its data directory is as its node has left it. So it records the time of that
// directory's last write when a node exits.

func (c *Cluster) getExitRecordPath(nodeID uint32) string {
	return c.getPath(fmt.Sprintf("exit-%d", nodeID))
}

// formatLastWriteTime returns the highest modification time of the files in a node's data directory.
func (c *Cluster) formatLastWriteTime(nodeID uint32) (string, error) {
	var unixNano int64
	err := filepath.WalkDir(c.getDataDirectory(nodeID)+"/", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		information, err := entry.Info()
		if err == nil {
			unixNano = max(unixNano, information.ModTime().UnixNano())
		}
		return err
	})
	return strconv.FormatInt(unixNano, 10), err
}

// recordExit ignores errors, after which the operator confirms the disk.
func (c *Cluster) recordExit(nodeID uint32) {
	if text, err := c.formatLastWriteTime(nodeID); err == nil {
		_ = os.WriteFile(c.getExitRecordPath(nodeID), []byte(text), 0o600)
	}
}

// isUnchangedSinceExit reports whether a node's data directory matches the result of recordExit.
func (c *Cluster) isUnchangedSinceExit(nodeID uint32) bool {
	recorded, _ := os.ReadFile(c.getExitRecordPath(nodeID))
	text, err := c.formatLastWriteTime(nodeID)
	return err == nil && text == string(recorded)
}
