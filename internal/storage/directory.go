package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// UsageDirectoryName is the subdirectory of package usagehistory. It is quarantined with the other content.
const UsageDirectoryName = "usage"

// MarkLocationFileName is the file without which a data directory does not count as moved.
const MarkLocationFileName = markLocationName

// The names in a data directory.
const (
	lockName         = "fairlog.lock"
	identityName     = "identity"
	lineageName      = "lineage"
	markLocationName = "mark-location"
	bootsName        = "boots"
	checkpointName   = "checkpoint"
	metadataPrefix   = "metadata-"
	markerName       = "quarantine-reason"
	quarantinedName  = "quarantined"
	walName          = "wal"
	logsName         = "offset-index"
	keysName         = "key-index"
	// sentinelDirectoryName exists, unused, in a directory that the first release created.
	sentinelDirectoryName = "sentinel"
)

// dataDirectory accesses the top-level files of a data directory. Its methods block.
type dataDirectory struct {
	fs   vfs.FS
	path string
}

func (d dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func formatMetadataName(number uint64) string { return metadataPrefix + strconv.FormatUint(number, 10) }

// isContentName reports whether name is state that belongs to one disk ID.
func isContentName(name string) bool {
	name = strings.TrimSuffix(name, vfs.TemporarySuffix)
	if digits, isMetadata := strings.CutPrefix(name, metadataPrefix); isMetadata {
		_, err := strconv.ParseUint(digits, 10, 64)
		return err == nil
	}
	_, isIndex := parseIndexName(name)
	return isIndex || slices.Contains([]string{
		identityName, lineageName, markLocationName, bootsName, checkpointName, walName, UsageDirectoryName, sentinelDirectoryName,
	}, name)
}

func isOwnName(name string) bool {
	return isContentName(name) || isReserveName(name) || slices.Contains([]string{lockName, markerName, quarantinedName, calibrationName}, name)
}

func (d dataDirectory) writeFile(name, magic string, body []byte) error {
	return vfs.WriteFileAtomically(d.fs, d.getPath(name), encodeEnvelope(magic, body))
}

// readFile decodes a file that must exist.
func (d dataDirectory) readFile(name, magic string, decodeBody func(*codec.Reader)) error {
	data, err := vfs.ReadFile(d.fs, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: file is missing", vfs.ErrCorrupt)
	}
	if err == nil {
		err = decodeEnvelope(magic, data, decodeBody)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", d.getPath(name), err)
	}
	return nil
}

// acquireLock creates and locks the directory, and returns its names. It leaves a directory that
// another program uses unchanged.
func (d dataDirectory) acquireLock() (lock io.Closer, names []string, err error) {
	if err := d.fs.MakeDirectory(d.path); err != nil {
		return nil, nil, fmt.Errorf("create data directory %q: %w", d.path, err)
	}
	if names, err = d.fs.List(d.path); err != nil {
		return nil, nil, err
	}
	if err := d.checkForeignFiles(names); err != nil {
		return nil, nil, err
	}
	if lock, err = d.fs.Lock(d.getPath(lockName)); errors.Is(err, vfs.ErrLocked) {
		return nil, nil, fmt.Errorf("data directory %q is in use: %w", d.path, err)
	} else if err != nil {
		return nil, nil, err
	}
	// This process is about to rely on what a killed process or a file copy has left in the page cache.
	err = d.retryWithoutReserves(func() error {
		if names, err = d.fs.List(d.path); err != nil {
			return err
		}
		return d.fs.SyncContent(d.path, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isOwnName(name) }))
	})
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return lock, names, nil
}

// checkForeignFiles accepts any names beside a fairlog identity, and otherwise only fairlog's own.
func (d dataDirectory) checkForeignFiles(names []string) error {
	if slices.Contains(names, identityName) && (slices.Contains(names, lockName) || slices.Contains(names, bootsName)) {
		return nil
	}
	for _, name := range names {
		if name != vfs.MountPointName && (!isOwnName(name) || !slices.Contains(names, lockName)) {
			return fmt.Errorf("data directory %q holds the foreign file %q: use an empty directory or one that fairlog created", d.path, name)
		}
	}
	return nil
}

// createContent writes the first files. The boots file is the last, so Open takes an interrupted
// creation for damage and starts again.
func (d dataDirectory) createContent(identity Identity, metadata []byte) error {
	if err := d.writeFile(identityName, identityMagic, identity.encodeBody()); err != nil {
		return err
	}
	first := manifest{shards: make([]shardManifests, 1)}
	if len(metadata) > 0 {
		first.metadataNumber = 1
		if err := d.writeFile(formatMetadataName(first.metadataNumber), metadataMagic, metadata); err != nil {
			return err
		}
	}
	if err := d.writeFile(checkpointName, checkpointMagic, first.encodeBody()); err != nil {
		return err
	}
	var history bootHistory
	return d.writeFile(bootsName, bootsMagic, history.encodeBody())
}

// removeOtherMetadata removes the metadata files other than that with number.
func (d dataDirectory) removeOtherMetadata(number uint64) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, metadataPrefix) && isContentName(name) && name != formatMetadataName(number) {
			err = errors.Join(err, d.fs.Remove(d.getPath(name)))
		}
	}
	return err
}

// Initialize creates the data directory of a founding node, with metadata as its first checkpoint.
// directory must be missing or empty.
func Initialize(filesystem vfs.FS, directory string, identity Identity, metadata, lineage []byte) (err error) {
	target := dataDirectory{filesystem, directory}
	lock, names, err := target.acquireLock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	for _, name := range names {
		if name != lockName && name != vfs.MountPointName {
			return fmt.Errorf("data directory %q is not empty: it holds %q", directory, name)
		}
	}
	if err := target.writeFile(lineageName, lineageMagic, lineage); err != nil {
		return err
	}
	return target.createContent(identity, metadata)
}
