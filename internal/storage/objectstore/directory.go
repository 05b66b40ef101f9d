package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// temporaryDirectory has the files of unfinished Puts.
	temporaryDirectory = ".uploads"
	// maxTemporaryAge is the age at which such a file is taken to belong to a process that has ended.
	maxTemporaryAge = time.Minute
)

// directoryBucket stores each object as a file.
type directoryBucket struct{ root string }

func (b directoryBucket) getPath(name string) string { return filepath.Join(b.root, name) }

func (b directoryBucket) writeFile(path string, data []byte) error {
	temporaryPath := b.getPath(temporaryDirectory)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.MkdirAll(temporaryPath, 0o700)); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(temporaryPath))
}

func (b directoryBucket) Put(name string, data []byte) error {
	path := b.getPath(name)
	err := b.writeFile(path, data)
	if errors.Is(err, fs.ErrNotExist) { // A Delete has removed the empty directory.
		err = b.writeFile(path, data)
	}
	if err != nil {
		return err
	}
	for top := filepath.Dir(b.root); path != top; { // Another Put may have created a directory and not yet synced it.
		path = filepath.Dir(path)
		if err := vfs.NewOS().SyncDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

// readRange reads the bytes that selectRange chooses for the object's size.
func (b directoryBucket) readRange(
	name string, selectRange func(objectBytes int64) (position int64, destination []byte),
) ([]byte, error) {
	file, err := os.Open(b.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open %s: %w", b.getPath(name), ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	position, data := selectRange(information.Size())
	if _, err := file.ReadAt(data, position); err != nil {
		return nil, fmt.Errorf("read %d bytes of %s at position %d: %w", len(data), file.Name(), position, err)
	}
	return data, nil
}

func (b directoryBucket) Get(name string, position int64, destination []byte) error {
	_, err := b.readRange(name, func(int64) (int64, []byte) { return position, destination })
	return err
}

func (b directoryBucket) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	return b.readRange(name, func(objectBytes int64) (int64, []byte) {
		suffixBytes := min(objectBytes, int64(sizeBytes))
		return objectBytes - suffixBytes, make([]byte, suffixBytes)
	})
}

func (b directoryBucket) List(directory, after string, limit int) ([]string, error) {
	entries, err := os.ReadDir(b.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(b.root)
	}
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() {
			name += "/"
		}
		if name > after && !strings.HasPrefix(name, ".") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), limit)], nil
}

func (b directoryBucket) Delete(names ...string) error {
	directories := map[string]bool{}
	for _, name := range append(b.listAbandonedFiles(), names...) {
		path := b.getPath(name)
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		directories[filepath.Dir(path)] = true
	}
	for directory := range directories {
		if err := vfs.NewOS().SyncDirectory(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if directory != b.root && directory != b.getPath(temporaryDirectory) {
			_ = os.Remove(directory) // As in S3, a directory exists only while it has objects.
		}
	}
	return nil
}

func (b directoryBucket) listAbandonedFiles() (names []string) {
	entries, _ := os.ReadDir(b.getPath(temporaryDirectory))
	for _, entry := range entries {
		if information, err := entry.Info(); err == nil && time.Since(information.ModTime()) > maxTemporaryAge {
			names = append(names, filepath.Join(temporaryDirectory, entry.Name()))
		}
	}
	return names
}
