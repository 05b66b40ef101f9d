package objectstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// temporaryDirectory has the files of unfinished Puts.
	temporaryDirectory = ".uploads"
	// maxTemporaryAge is the age at which such a file is taken to belong to a process that has ended.
	maxTemporaryAge = time.Minute
)

// directoryBucket stores each object as a file.
type directoryBucket struct {
	root       string
	markerName string // See RequireMarker.
}

// runOperation calls operation with the open root directory. An unmount during the call thus cannot redirect a part of
// it to the bare mount point, which lacks the marker.
func (b directoryBucket) runOperation(operation func(*os.Root) error) error {
	root, err := os.OpenRoot(b.root)
	if err == nil {
		defer func() { _ = root.Close() }()
	}
	if err == nil && b.markerName != "" {
		_, err = root.Stat(b.markerName)
	}
	if errors.Is(err, fs.ErrNotExist) && b.markerName != "" {
		return fmt.Errorf("%s: %w", filepath.Join(b.root, b.markerName), ErrMarkerMissing)
	}
	if err == nil {
		err = operation(root)
	}
	if err != nil {
		return fmt.Errorf("directory %s: %w", b.root, err)
	}
	return nil
}

func syncDirectory(root *os.Root, name string) error {
	directory, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writeFile replaces a file atomically.
func writeFile(root *os.Root, name string, data []byte) error {
	if err := cmp.Or(root.MkdirAll(path.Dir(name), 0o700), root.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return err
	}
	temporaryName := path.Join(temporaryDirectory, "."+path.Base(name)+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName) // AbortUploads repeats this.
	}
	return err
}

func (b directoryBucket) Put(name string, data []byte) error {
	if b.markerName == "" {
		if err := cmp.Or(os.MkdirAll(b.root, 0o700), vfs.NewOS().SyncDirectory(filepath.Dir(b.root))); err != nil {
			return err
		}
	}
	return b.runOperation(func(root *os.Root) error {
		err := writeFile(root, name, data)
		if errors.Is(err, fs.ErrNotExist) { // Delete has removed the empty directory, or AbortUploads the temporary file.
			err = writeFile(root, name, data)
		}
		for directory := name; err == nil && directory != "."; { // Another Put may have created a directory and not yet synced it.
			directory = path.Dir(directory)
			err = syncDirectory(root, directory)
		}
		return err
	})
}

// readRange reads the bytes that selectRange chooses for the object's size.
func (b directoryBucket) readRange(
	name string, selectRange func(objectBytes int64) (position int64, destination []byte),
) (data []byte, err error) {
	err = b.runOperation(func(root *os.Root) error {
		file, err := root.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("open %s: %w", name, ErrNotFound)
		} else if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		information, err := file.Stat()
		if err != nil {
			return err
		}
		position, destination := selectRange(information.Size())
		if _, err := file.ReadAt(destination, position); err != nil {
			return fmt.Errorf("read %d bytes of %s at position %d: %w", len(destination), name, position, err)
		}
		data = destination
		return nil
	})
	return data, err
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

// readDirectory returns no entries for a directory that does not exist.
func readDirectory(root *os.Root, name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(root.FS(), path.Clean(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

func (b directoryBucket) List(directory, after string, limit int) (names []string, err error) {
	var entries []fs.DirEntry
	if err := b.runOperation(func(root *os.Root) error {
		entries, err = readDirectory(root, directory)
		return err
	}); err != nil {
		return nil, err
	}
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
	return b.runOperation(func(root *os.Root) error {
		abandonedNames, _ := listTemporaryFiles(root, isAbandoned) // AbortUploads reports the error.
		return removeFiles(root, append(abandonedNames, names...))
	})
}

func (b directoryBucket) AbortUploads() error {
	return b.runOperation(func(root *os.Root) error {
		names, err := listTemporaryFiles(root, func(fs.DirEntry) bool { return true })
		if err = cmp.Or(err, removeFiles(root, names)); err != nil {
			return err
		}
		// Put does not sync the removal of its temporary name.
		if err := syncDirectory(root, temporaryDirectory); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (b directoryBucket) Sync(name string) error {
	parent, baseName := filepath.Split(filepath.Join(b.root, name))
	return b.runOperation(func(*os.Root) error {
		if err := vfs.NewOS().SyncContent(parent, []string{baseName}); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return fmt.Errorf("sync %s: %w", name, ErrNotFound)
	})
}

func removeFiles(root *os.Root, names []string) error {
	directories := map[string]bool{}
	for _, name := range names {
		if err := root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		directories[path.Dir(name)] = true
	}
	for directory := range directories {
		if err := syncDirectory(root, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if directory != "." && directory != temporaryDirectory {
			_ = root.Remove(directory) // As in S3, a directory exists only while it has objects.
		}
	}
	return nil
}

func isAbandoned(entry fs.DirEntry) bool {
	information, err := entry.Info()
	return err == nil && time.Since(information.ModTime()) > maxTemporaryAge
}

func listTemporaryFiles(root *os.Root, isSelected func(fs.DirEntry) bool) (names []string, err error) {
	entries, err := readDirectory(root, temporaryDirectory)
	for _, entry := range entries {
		// NFS renames an open file that is removed, and refuses to remove that name.
		if isSelected(entry) && !strings.HasPrefix(entry.Name(), ".nfs") {
			names = append(names, path.Join(temporaryDirectory, entry.Name()))
		}
	}
	return names, err
}

func (b directoryBucket) ListsVersions(string) (bool, error) { return false, nil }

func (b directoryBucket) FindVersion(string, string, func(Version) bool) (*Version, error) {
	return nil, errors.ErrUnsupported
}

// CancelPuts has nothing to do, because AbortUploads reaches the uploads of every process.
func (b directoryBucket) CancelPuts() {}
