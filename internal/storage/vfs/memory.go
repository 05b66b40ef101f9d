package vfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Operation names a filesystem call in a Hook.
type Operation string

// The operations that call a Hook.
const (
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationAllocate      Operation = "allocate"
	OperationSync          Operation = "sync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMakeDirectory Operation = "mkdir"
	OperationSyncDirectory Operation = "sync directory"
)

// Hook runs before an operation, without locks. If it returns an error, the operation fails with
// that error and has no effect.
type Hook func(operation Operation, path string) error

// Memory is a deterministic in-memory FS that simulates power loss. It enforces the alignment
// rules of Direct. Relative paths start at the root.
type Memory struct {
	mutex         sync.Mutex
	random        *rand.Rand
	root          *inode
	unsyncedLinks []linkChange // In the order of execution.
	locks         map[string]bool
	hook          Hook
	generation    uint64 // Handles and locks of earlier generations are invalid.
	capacityBytes int64
	usedBytes     int64 // Sum of the sizes of the linked files, without their holes.
	isCopyOnWrite bool
}

// link is a directory entry. The zero value stands for no entry.
type link struct {
	parent *inode
	name   string
}

// linkChange is an atomic create, rename or removal.
type linkChange struct {
	node, replaced *inode
	from, to       link
}

// NewMemory returns an empty filesystem of 1 TiB. random decides the outcome of each Crash.
func NewMemory(random *rand.Rand) *Memory {
	memory := &Memory{random: random, locks: map[string]bool{}, capacityBytes: 1 << 40}
	memory.root = memory.newInode(true)
	return memory
}

func (m *Memory) newInode(isDirectory bool) *inode {
	node := &inode{}
	if isDirectory {
		node.entries, node.durableEntries = map[string]*inode{}, map[string]*inode{}
	}
	return node
}

// SetHook replaces the hook. nil removes it.
func (m *Memory) SetHook(hook Hook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// SetCapacity limits the sum of all file sizes. A call that grows a file beyond it gets ENOSPC.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// SetCopyOnWrite makes m behave like btrfs or ZFS. An overwrite then needs as much free space as its
// size, and a create, rename or sync needs one block. A file sync that fails drops the unsynced writes.
func (m *Memory) SetCopyOnWrite(isCopyOnWrite bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isCopyOnWrite = isCopyOnWrite
}

// lacksSpaceToCopy reports whether a change of sizeBytes that does not grow a file gets ENOSPC.
func (m *Memory) lacksSpaceToCopy(sizeBytes int) bool {
	return m.isCopyOnWrite && m.usedBytes+int64(AlignUp(sizeBytes)) > m.capacityBytes
}

// GetUsedBytes returns the sum of all file sizes.
func (m *Memory) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usedBytes
}

// runOperation calls the hook, and then body under the mutex.
func (m *Memory) runOperation(operation Operation, path string, body func() error) error {
	m.mutex.Lock()
	hook := m.hook
	m.mutex.Unlock()
	if hook != nil {
		if err := hook(operation, path); err != nil {
			return wrapPathError(string(operation), path, err)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wrapPathError(string(operation), path, body())
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(character rune) bool { return character == '/' })
}

// resolvePath returns the entry for path and its inode. entry.parent is nil if the parent
// directory does not exist.
func (m *Memory) resolvePath(path string) (entry link, node *inode) {
	node = m.root
	for _, name := range splitPath(path) {
		if node == nil || node.entries == nil {
			return link{}, nil
		}
		entry, node = link{node, name}, node.entries[name]
	}
	return entry, node
}

func (m *Memory) changeLink(change linkChange) {
	if change.from.parent != nil {
		delete(change.from.parent.entries, change.from.name)
	}
	removed := change.node
	if change.to.parent != nil {
		change.to.parent.entries[change.to.name] = change.node
		removed = change.replaced
	}
	if removed != nil {
		removed.walkTree(func(node *inode) {
			m.usedBytes -= node.getAllocatedBytes()
			node.isRemoved = true
		})
	}
	m.unsyncedLinks = append(m.unsyncedLinks, change)
}

func (c linkChange) makeDurable() {
	if old := c.node.durableLink; old.parent != nil && old.parent.durableEntries[old.name] == c.node {
		delete(old.parent.durableEntries, old.name)
	}
	c.node.durableLink = c.to
	if c.to.parent != nil {
		c.to.parent.durableEntries[c.to.name] = c.node
	}
}

// Open implements FS.
func (m *Memory) Open(path string, flags OpenFlags) (file File, err error) {
	err = m.runOperation(OperationOpen, path, func() error {
		entry, node := m.resolvePath(path)
		switch {
		case node == nil && (flags&Create == 0 || entry.parent == nil):
			return fs.ErrNotExist
		case node == nil && m.lacksSpaceToCopy(BlockBytes):
			return syscall.ENOSPC
		case node == nil:
			node = m.newInode(false)
			m.changeLink(linkChange{node: node, to: entry})
		case node.entries != nil:
			return syscall.EISDIR
		}
		file = &memoryFile{memory: m, node: node, path: path, generation: m.generation, isDirect: flags&Direct != 0}
		return nil
	})
	return file, err
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.runOperation(OperationRename, oldPath, func() error {
		from, node := m.resolvePath(oldPath)
		to, replaced := m.resolvePath(newPath)
		switch {
		case node == nil || to.parent == nil:
			return fs.ErrNotExist
		case replaced != nil && replaced.entries != nil:
			return fs.ErrExist
		case m.lacksSpaceToCopy(BlockBytes):
			return syscall.ENOSPC
		case replaced != node:
			m.changeLink(linkChange{node: node, replaced: replaced, from: from, to: to})
		}
		return nil
	})
}

// Remove implements FS. A missing path is no error.
func (m *Memory) Remove(path string) error {
	return m.runOperation(OperationRemove, path, func() error {
		if entry, node := m.resolvePath(path); node != nil && node != m.root {
			m.changeLink(linkChange{node: node, from: entry})
		}
		return nil
	})
}

// List implements FS.
func (m *Memory) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, node := m.resolvePath(directory)
	if node == nil {
		return nil, wrapPathError("list", directory, fs.ErrNotExist)
	}
	if node.entries == nil {
		return nil, wrapPathError("list", directory, syscall.ENOTDIR)
	}
	return slices.Sorted(maps.Keys(node.entries)), nil
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(path string) error {
	return m.runOperation(OperationMakeDirectory, path, func() error {
		parent := m.root
		for _, name := range splitPath(path) {
			if parent.entries[name] == nil {
				m.changeLink(linkChange{node: m.newInode(true), to: link{parent, name}})
				m.syncLinks(parent)
			}
			if parent = parent.entries[name]; parent.entries == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	return m.runOperation(OperationSyncDirectory, path, func() error {
		_, node := m.resolvePath(path)
		if node == nil {
			return fs.ErrNotExist
		}
		isChanged := func(change linkChange) bool { return change.from.parent == node || change.to.parent == node }
		if m.lacksSpaceToCopy(BlockBytes) && slices.ContainsFunc(m.unsyncedLinks, isChanged) {
			return syscall.ENOSPC
		}
		m.syncLinks(node)
		return nil
	})
}

// SyncContent implements FS.
func (m *Memory) SyncContent(directory string, names []string) error {
	if err := m.SyncDirectory(directory); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path := filepath.Clean("/" + directory); path != "/"; path = filepath.Dir(path) {
		entry, _ := m.resolvePath(path)
		m.syncLinks(entry.parent)
	}
	for _, name := range names {
		if _, top := m.resolvePath(filepath.Join(directory, name)); top != nil {
			m.syncTree(top)
		}
	}
	return nil
}

func (m *Memory) syncTree(top *inode) {
	top.walkTree(func(node *inode) {
		m.syncLinks(node)
		node.durablePages, node.durableSizeBytes = nil, node.sizeBytes
	})
}

func (m *Memory) syncLinks(directory *inode) {
	remaining := m.unsyncedLinks[:0]
	for _, change := range m.unsyncedLinks {
		if change.from.parent != directory && change.to.parent != directory {
			remaining = append(remaining, change)
			continue
		}
		change.makeDurable()
		// This change supersedes the earlier changes of its inode in other directories.
		remaining = slices.DeleteFunc(remaining, func(earlier linkChange) bool { return earlier.node == change.node })
	}
	m.unsyncedLinks = remaining
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// Lock implements FS. Crash and KillProcess release all locks.
func (m *Memory) Lock(path string) (io.Closer, error) {
	if _, err := m.Open(path, Create); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	locks, key := m.locks, filepath.Clean("/"+path)
	if locks[key] {
		return nil, wrapPathError("lock", path, ErrLocked)
	}
	locks[key] = true
	return closerFunc(func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(locks, key)
		return nil
	}), nil
}

// GetFileBytes returns the size of the file at path, or 0 if there is none. It calls no Hook.
func (m *Memory) GetFileBytes(path string) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, node := m.resolvePath(path); node != nil {
		return node.sizeBytes
	}
	return 0
}

// GetSpace implements FS.
func (m *Memory) GetSpace(string) (freeBytes, totalBytes uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(max(m.capacityBytes-m.usedBytes, 0)), uint64(m.capacityBytes), nil
}
