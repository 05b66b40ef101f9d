package localcluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A copy has the files' content, and a hard link to each file.
const (
	contentDirectoryName = "content"
	linksDirectoryName   = "links"
)

// Reboot kills a node and empties its runtime directory, as a reboot of its machine would. Restart starts it again.
func (c *Cluster) Reboot(nodeID uint32) error {
	if err := c.Kill(nodeID); err != nil {
		return err
	}
	return os.RemoveAll(c.getRuntimeDirectory(nodeID))
}

// CopyDataDirectory copies the data directory of a node that is down or paused, and returns the
// path of the copy, which is inside the cluster's directory.
func (c *Cluster) CopyDataDirectory(nodeID uint32) (string, error) {
	n, err := c.getNode(nodeID)
	if err != nil {
		return "", err
	}
	c.mutex.Lock()
	isRunning := n.process != nil && !n.process.isPaused
	c.mutex.Unlock()
	if isRunning {
		return "", fmt.Errorf("node %d is running: kill or pause it before copying its data directory", nodeID)
	}
	copyDirectory, err := os.MkdirTemp(c.directory, fmt.Sprintf("copy-of-node-%d-", nodeID))
	if err != nil {
		return "", err
	}
	if err := mirrorFiles(n.description.DataDirectory, filepath.Join(copyDirectory, linksDirectoryName), os.Link); err != nil {
		return "", err
	}
	return copyDirectory, os.CopyFS(filepath.Join(copyDirectory, contentDirectoryName), os.DirFS(n.description.DataDirectory))
}

// RestoreDataDirectory kills a node and replaces its data directory with copyDirectory, a result of
// CopyDataDirectory, which it consumes. As with a filesystem snapshot, each file gets its earlier inode back.
// Restart starts the node again.
func (c *Cluster) RestoreDataDirectory(nodeID uint32, copyDirectory string) error {
	if err := c.Kill(nodeID); err != nil {
		return err
	}
	linksDirectory := filepath.Join(copyDirectory, linksDirectoryName)
	if err := mirrorFiles(filepath.Join(copyDirectory, contentDirectoryName), linksDirectory, overwriteFile); err != nil {
		return err
	}
	if err := os.RemoveAll(c.getDataDirectory(nodeID)); err != nil {
		return err
	}
	if err := os.Rename(linksDirectory, c.getDataDirectory(nodeID)); err != nil {
		return err
	}
	return os.RemoveAll(copyDirectory)
}

// mirrorFiles creates each directory of source under destination, and calls mirrorFile for each file.
func mirrorFiles(source, destination string, mirrorFile func(sourcePath, destinationPath string) error) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		default:
			return mirrorFile(filepath.Join(source, path), filepath.Join(destination, path))
		}
	})
}

func overwriteFile(sourcePath, destinationPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return os.WriteFile(destinationPath, content, 0o600)
}
