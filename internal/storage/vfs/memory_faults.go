package vfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// sectorBytes is the unit that a simulated disk writes atomically.
const sectorBytes = 512

// KillProcess simulates the death of the process: handles and locks become invalid, and unsynced
// changes stay visible and unsynced.
func (m *Memory) KillProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.invalidateHandles()
}

func (m *Memory) invalidateHandles() {
	m.generation++
	m.locks = map[string]bool{}
}

// Crash simulates a power loss. Each unsynced directory operation, size change and block is
// independently kept or dropped, and a block can be torn between sectors. Handles and locks become
// invalid.
func (m *Memory) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.invalidateHandles()
	keepProbability := []float64{0, 0.5, 0.9, 1}[m.random.IntN(4)]
	drawKeep := func() bool { return m.random.Float64() < keepProbability }
	for _, change := range m.unsyncedLinks {
		var occupant *inode
		if change.to.parent != nil {
			occupant = change.to.parent.durableEntries[change.to.name]
		}
		// A change that reuses a name depends on the change that released the name.
		if drawKeep() && (occupant == nil || occupant == change.replaced) {
			change.makeDurable()
		}
	}
	m.unsyncedLinks, m.usedBytes = nil, 0
	m.root.walkTree(func(node *inode) {
		node.entries, node.isRemoved = maps.Clone(node.durableEntries), false
		for _, index := range slices.Sorted(maps.Keys(node.durablePages)) {
			if !drawKeep() {
				node.pages[index] = m.tearPage(node.durablePages[index], node.pages[index])
			}
		}
		if node.sizeBytes > node.durableSizeBytes && !drawKeep() {
			node.resizeFile(node.durableSizeBytes + m.random.Int64N(2)*m.random.Int64N(node.sizeBytes-node.durableSizeBytes))
		}
		node.durablePages, node.durableSizeBytes = nil, node.sizeBytes
		m.usedBytes += node.getAllocatedBytes()
	})
}

// tearPage returns durable or, for one call in four, durable with some sectors of written.
func (m *Memory) tearPage(durable, written *page) *page {
	if m.random.IntN(4) != 0 {
		return durable
	}
	torn := *written
	if durable == nil {
		durable = new(page)
	}
	for offset := 0; offset < BlockBytes; offset += sectorBytes {
		if m.random.IntN(2) == 0 {
			copy(torn[offset:offset+sectorBytes], durable[offset:])
		}
	}
	return &torn
}

// Clone returns a copy of the visible content, all of which is durable. The copy has no hook and no locks.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(rand.New(rand.NewPCG(m.random.Uint64(), m.random.Uint64())))
	clone.capacityBytes, clone.usedBytes = m.capacityBytes, m.usedBytes
	clone.isCopyOnWrite = m.isCopyOnWrite
	var copyEntries func(source, destination *inode)
	copyEntries = func(source, destination *inode) {
		for _, name := range slices.Sorted(maps.Keys(source.entries)) {
			original := source.entries[name]
			node := clone.newInode(original.entries != nil)
			node.pages, node.sizeBytes, node.durableSizeBytes = slices.Clone(original.pages), original.sizeBytes, original.sizeBytes
			node.durableLink = link{destination, name}
			destination.entries[name], destination.durableEntries[name] = node, node
			copyEntries(original, node)
		}
	}
	copyEntries(m.root, clone.root)
	return clone
}

// ReplaceByUnsyncedCopy simulates `cp -a` to a new volume: all content stays visible, and none of it is durable.
// No file may be open.
func (m *Memory) ReplaceByUnsyncedCopy() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unsyncedLinks = nil
	m.root.walkTree(func(node *inode) {
		clear(node.durableEntries)
		for _, name := range slices.Sorted(maps.Keys(node.entries)) {
			m.unsyncedLinks = append(m.unsyncedLinks, linkChange{node: node.entries[name], to: link{node, name}})
		}
		node.durableLink, node.durablePages, node.durableSizeBytes = link{}, map[int]*page{}, 0
		for index, content := range node.pages {
			if content != nil && content != holePage {
				node.durablePages[index] = nil
			}
		}
	})
}

// WriteBack makes all content durable, as the kernel does after some time. It calls no Hook.
func (m *Memory) WriteBack() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncTree(m.root)
}

// ListFiles returns the paths of all files below directory, in name order.
func (m *Memory) ListFiles(directory string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var paths []string
	var collectPaths func(path string, node *inode)
	collectPaths = func(path string, node *inode) {
		if node.entries == nil {
			paths = append(paths, path)
		}
		for _, name := range slices.Sorted(maps.Keys(node.entries)) {
			collectPaths(filepath.Join(path, name), node.entries[name])
		}
	}
	if _, node := m.resolvePath(directory); node != nil {
		collectPaths(directory, node)
	}
	return paths
}

// FlipBit inverts bit (0 to 7) of the byte at offset, and makes the file's content durable.
func (m *Memory) FlipBit(path string, offset int64, bit int) error {
	return m.damageFile(path, offset, func(node *inode) {
		index := int(offset / BlockBytes)
		if node.pages[index] == holePage {
			m.usedBytes += BlockBytes
		}
		node.pages[index] = node.copyPage(index)
		node.pages[index][offset%BlockBytes] ^= 1 << bit
	})
}

// Truncate shortens a file to sizeBytes, and makes its content durable.
func (m *Memory) Truncate(path string, sizeBytes int64) error {
	return m.damageFile(path, sizeBytes, func(node *inode) {
		m.usedBytes -= node.getAllocatedBytes()
		node.resizeFile(sizeBytes)
		m.usedBytes += node.getAllocatedBytes()
	})
}

func (m *Memory) damageFile(path string, offset int64, damage func(*inode)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, node := m.resolvePath(path)
	if node == nil {
		return wrapPathError("damage", path, fs.ErrNotExist)
	}
	if offset < 0 || offset >= node.sizeBytes {
		return wrapPathError("damage", path, fs.ErrInvalid)
	}
	damage(node)
	node.durablePages, node.durableSizeBytes = nil, node.sizeBytes
	return nil
}
