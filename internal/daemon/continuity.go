package daemon

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/hollowmere/fairlog/internal/engine/rollback"
)

// validateRuntimeDirectory refuses a runtime directory that every copy of the data directory would include.
func (c *Config) validateRuntimeDirectory() error {
	if c.RuntimeDirectory == "" {
		return nil
	}
	dataDirectory, dataErr := filepath.Abs(c.DataDirectory)
	runtimeDirectory, runtimeErr := filepath.Abs(c.RuntimeDirectory)
	if relativePath, _ := filepath.Rel(dataDirectory, runtimeDirectory); filepath.IsLocal(relativePath) {
		return fmt.Errorf("--runtime-dir %s is inside --data-dir: expected a directory on tmpfs, such as /run/fairlog", c.RuntimeDirectory)
	}
	return cmp.Or(dataErr, runtimeErr)
}

// openContinuityFile maps the file of the continuity mark for the life of the process.
func (d *daemon) openContinuityFile() error {
	clusterID := d.key.GetClusterID()
	directory := cmp.Or(d.config.RuntimeDirectory, rollback.GetDefaultMarkDirectory(clusterID, d.config.NodeID))
	err := retryWhileLocked(func() (err error) {
		d.continuityFile, err = rollback.OpenMarkFile(directory, clusterID, d.config.NodeID)
		return err
	})
	if err != nil {
		return fmt.Errorf("--runtime-dir: %w", err)
	}
	switch {
	case d.continuityFile.IsInMemory():
	case rollback.HasMemoryFilesystem:
		d.config.Logger.Warn("--runtime-dir is not on tmpfs, so every restart waits for all other voters, as a reboot does", "directory", directory)
	default:
		d.config.Logger.Warn("--runtime-dir is not on tmpfs: never restore it from a snapshot or backup", "directory", directory)
	}
	return nil
}
