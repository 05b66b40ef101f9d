package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
)

// Memory is a Bucket for tests. The zero value is empty.
type Memory struct {
	objects sync.Map // Of []byte, by name.
}

// Put implements Bucket.
func (m *Memory) Put(name string, data []byte) error {
	m.objects.Store(name, bytes.Clone(data))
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
	}
	return nil
}

// AbortUploads implements Bucket.
func (m *Memory) AbortUploads() error { return nil }
