package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Memory is a Bucket for tests. The zero value is empty.
type Memory struct {
	// GetTime, if it is set before the first Put, makes the bucket versioned, and is its clock.
	GetTime func() time.Time

	objects sync.Map // Of []byte, by name.

	mutex    sync.Mutex
	versions map[string][]MemoryVersion // By name, oldest first.
}

// MemoryVersion is a version in a Memory.
type MemoryVersion struct {
	Version
	Data []byte
}

// Put implements Bucket.
func (m *Memory) Put(name string, data []byte) error {
	data = bytes.Clone(data)
	m.objects.Store(name, data)
	m.replaceVersion(name, MemoryVersion{Data: data})
	return nil
}

func (m *Memory) findObject(name string) ([]byte, error) {
	if data, found := m.objects.Load(name); found {
		return data.([]byte), nil
	}
	return nil, fmt.Errorf("get %s: %w", name, ErrNotFound)
}

// Get implements Bucket.
func (m *Memory) Get(name string, position int64, destination []byte) error {
	data, err := m.findObject(name)
	if err != nil {
		return err
	}
	if int(position)+len(destination) > len(data) {
		return io.ErrUnexpectedEOF
	}
	copy(destination, data[position:])
	return nil
}

// GetSuffix implements Bucket.
func (m *Memory) GetSuffix(name string, sizeBytes int) ([]byte, error) {
	data, err := m.findObject(name)
	return bytes.Clone(data[max(len(data)-sizeBytes, 0):]), err
}

// List implements Bucket.
func (m *Memory) List(directory, after string, limit int) (names []string, err error) {
	for path := range m.objects.Range {
		if rest, isInside := strings.CutPrefix(path.(string), directory); isInside {
			if name := strings.SplitAfterN(rest, "/", 2)[0]; name > after {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)], nil
}

// Delete implements Bucket.
func (m *Memory) Delete(names ...string) error {
	for _, name := range names {
		m.objects.Delete(name)
		m.replaceVersion(name)
	}
	return nil
}

// AbortUploads implements Bucket.
func (m *Memory) AbortUploads() error { return nil }

// Sync implements Bucket.
func (m *Memory) Sync(string) error { return nil }

// replaceVersion ends the current version of an object, and adds at most one. An overwrite counts as a deletion.
func (m *Memory) replaceVersion(name string, added ...MemoryVersion) {
	if m.GetTime == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.versions == nil {
		m.versions = map[string][]MemoryVersion{}
	}
	if versions := m.versions[name]; len(versions) > 0 && versions[len(versions)-1].IsCurrent {
		versions[len(versions)-1].IsCurrent, versions[len(versions)-1].DeleteTime = false, m.GetTime()
	}
	for _, version := range added {
		version.Version = Version{Name: name, IsCurrent: true, PutTime: m.GetTime()}
		m.versions[name] = append(m.versions[name], version)
	}
}

// ListVersions returns all versions, in ascending order of their names.
func (m *Memory) ListVersions() (all []MemoryVersion) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.versions)) {
		all = append(all, m.versions[name]...)
	}
	return all
}

// ExpireVersions deletes the old versions for which isExpired is true, as a lifecycle rule does.
func (m *Memory) ExpireVersions(isExpired func(MemoryVersion) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, versions := range m.versions {
		m.versions[name] = slices.DeleteFunc(versions, func(version MemoryVersion) bool { return !version.IsCurrent && isExpired(version) })
	}
}

// ListsVersions implements Bucket.
func (m *Memory) ListsVersions(string) (bool, error) { return m.GetTime != nil, nil }

// FindVersion implements Bucket.
func (m *Memory) FindVersion(prefix, after string, isSelected func(Version) bool) (*Version, error) {
	for _, version := range m.ListVersions() {
		if strings.HasPrefix(version.Name, prefix) && version.Name > after && isSelected(version.Version) {
			return &version.Version, nil
		}
	}
	return nil, nil
}

// CancelPuts implements Bucket.
func (m *Memory) CancelPuts() {}
