package clusterkey

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const (
	// MaxKeyCount is the limit of the keys in a file that are not retired.
	MaxKeyCount = 4
	// MaxRetiredCount is the limit of the retired keys of a file.
	MaxRetiredCount = 3000

	version1Prefix = "fairlog-cluster-key-v1"
	version2Prefix = "fairlog-cluster-key-v2"
	maxFileBytes   = 64 << 10
)

// File is the immutable content of a cluster key file.
type File struct {
	keys       []Key // Oldest first. Not empty.
	retiredIDs []ID  // Their secrets have been removed.
}

// NewFile returns a file with only key.
func NewFile(key Key) *File { return &File{keys: []Key{key}} }

// Generate writes the first key of a new cluster to a new file with mode 0600. It fails if path exists.
func Generate(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create cluster key file: %w", err)
	}
	if err := NewFile(New()).writeAndClose(file); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return syncDirectory(filepath.Dir(path))
}

// Load returns the newest key in the file at path.
func Load(path string) (Key, error) {
	file, err := LoadFile(path)
	if err != nil {
		return Key{}, err
	}
	return file.GetNewestKey(), nil
}

// LoadFile reads the file at path.
func LoadFile(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster key file: %w", err)
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes))
	if err != nil {
		return nil, fmt.Errorf("read cluster key file: %w", err)
	}
	decoded := decodeFile(string(text))
	if decoded == nil {
		return nil, fmt.Errorf("cluster key file %q is damaged or was not written by \"fairlog key create\"", path)
	}
	return decoded, nil
}

// UpdateFile atomically replaces the file at path, or the target of that link, by the result of change. The file keeps
// its owner and mode. Concurrent updates take turns.
func UpdateFile(path string, change func(*File) (*File, error)) (*File, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster key file: %w", err)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("lock cluster key directory: %w", err)
	}
	defer func() { _ = directory.Close() }()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, fmt.Errorf("lock cluster key directory: %w", err)
	}
	file, err := LoadFile(path)
	if err == nil {
		file, err = change(file)
	}
	if err != nil {
		return nil, err
	}
	if err := file.replaceFile(path); err != nil {
		return nil, fmt.Errorf("replace cluster key file %q: %w", path, err)
	}
	return file, directory.Sync()
}

func (f *File) replaceFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	_ = os.Remove(temporaryPath) // A crash can have left it.
	temporary, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	err = errors.Join(temporary.Chown(int(owner.Uid), int(owner.Gid)), temporary.Chmod(info.Mode()), f.writeAndClose(temporary))
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return os.Rename(temporaryPath, path)
}

func (f *File) writeAndClose(file *os.File) error {
	_, err := file.WriteString(f.encode() + "\n")
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write cluster key file: %w", err)
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("sync cluster key directory: %w", err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ListKeys returns the keys, oldest first. The caller must not modify the result.
func (f *File) ListKeys() []Key { return f.keys }

// GetNewestKey returns the key that was added last.
func (f *File) GetNewestKey() Key { return f.keys[len(f.keys)-1] }

// FindKey returns the key with id.
func (f *File) FindKey(id ID) (key Key, exists bool) {
	if index := f.findIndex(id); index >= 0 {
		return f.keys[index], true
	}
	return Key{}, false
}

func (f *File) findIndex(id ID) int {
	return slices.IndexFunc(f.keys, func(key Key) bool { return key.id == id })
}

// ListRetiredIDs returns the IDs of the keys that RetireKey has removed.
func (f *File) ListRetiredIDs() (ids []uint64) {
	for _, id := range f.retiredIDs {
		ids = append(ids, uint64(id))
	}
	return ids
}

// HasRetired reports whether RetireKey has removed the key with id.
func (f *File) HasRetired(id ID) bool { return slices.Contains(f.retiredIDs, id) }

// AddKey returns f with a further key, which is random, so no earlier one reveals it.
func (f *File) AddKey() (*File, error) {
	if len(f.keys) == MaxKeyCount || len(f.keys)+len(f.retiredIDs) > MaxRetiredCount {
		return nil, fmt.Errorf("the file has %d keys and %d retired ones, and the limits are %d and %d: retire a key first",
			len(f.keys), len(f.retiredIDs), MaxKeyCount, MaxRetiredCount)
	}
	return &File{keys: append(slices.Clip(f.keys), newKey(drawSecret(), &f.keys[0].identity)), retiredIDs: f.retiredIDs}, nil
}

// RetireKey returns f without the secret of the key with id.
func (f *File) RetireKey(id ID) (*File, error) {
	keys := slices.DeleteFunc(slices.Clone(f.keys), func(key Key) bool { return key.id == id })
	switch {
	case f.HasRetired(id):
		return f, nil
	case len(keys) == 0:
		return nil, fmt.Errorf("key %s is the only one in the file: use the current file, or run 'fairlog key add' first", id)
	}
	return &File{keys: keys, retiredIDs: append(slices.Clip(f.retiredIDs), id)}, nil
}

func (f *File) encode() string {
	first := f.keys[0]
	if first.isFirst && len(f.keys) == 1 && len(f.retiredIDs) == 0 {
		return fmt.Sprintf("%s:%x:%08x", version1Prefix, first.secret, crc32.ChecksumIEEE(first.secret[:]))
	}
	var secrets, retiredIDs []string
	for _, key := range f.keys {
		secrets = append(secrets, hex.EncodeToString(key.secret[:]))
	}
	for _, id := range f.retiredIDs {
		retiredIDs = append(retiredIDs, id.String())
	}
	text := fmt.Sprintf("%s:%x:%x:%s:%s", version2Prefix, first.identity.clusterID, first.identity.hashSecret,
		strings.Join(secrets, ","), strings.Join(retiredIDs, ","))
	return fmt.Sprintf("%s:%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// decodeFile returns nil unless text is a result of encode. That comparison detects each malformed field.
func decodeFile(text string) *File {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	decodeField := func(target []byte, digits string) {
		decoded, _ := hex.DecodeString(digits)
		copy(target, decoded)
	}
	var inherited *identity
	var secrets, retiredIDs string
	switch fields := strings.Split(text, ":"); len(fields) {
	case 3:
		secrets = fields[1]
	case 6:
		inherited, secrets, retiredIDs = new(identity), fields[3], fields[4]
		decodeField(inherited.clusterID[:], fields[1])
		decodeField(inherited.hashSecret[:], fields[2])
	}
	file := new(File)
	for digits := range strings.SplitSeq(retiredIDs, ",") {
		if id, err := ParseID(digits); err == nil {
			file.retiredIDs = append(file.retiredIDs, id)
		}
	}
	for digits := range strings.SplitSeq(secrets, ",") {
		var secret [secretBytes]byte
		decodeField(secret[:], digits)
		key := newKey(secret, inherited)
		if len(file.keys) == MaxKeyCount || file.findIndex(key.id) >= 0 || file.HasRetired(key.id) {
			return nil
		}
		file.keys = append(file.keys, key)
	}
	if file.encode() != text {
		return nil
	}
	return file
}
