package vfs

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"unsafe"
)

// page is immutable once it is part of a file, so clones and durable images share it. A nil page
// reads as zeros.
type page [BlockBytes]byte

// holePage stands for a block of a file that takes no space.
var holePage = new(page)

// inode is a file or, if entries is not nil, a directory of a Memory.
type inode struct {
	durableLink link
	isRemoved   bool

	entries, durableEntries map[string]*inode

	pages                       []*page
	durablePages                map[int]*page // Durable content of the pages written since the last sync.
	sizeBytes, durableSizeBytes int64
}

// walkTree visits n and its descendants in name order.
func (n *inode) walkTree(visit func(*inode)) {
	visit(n)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].walkTree(visit)
	}
}

func (n *inode) getAllocatedBytes() int64 {
	return n.sizeBytes - countHoleBytes(n.pages)
}

func countHoleBytes(pages []*page) (holeBytes int64) {
	for _, current := range pages {
		if current == holePage {
			holeBytes += BlockBytes
		}
	}
	return holeBytes
}

// replacePage makes an unsynced change.
func (n *inode) replacePage(index int, replacement *page) {
	if n.durablePages == nil {
		n.durablePages = map[int]*page{}
	}
	if _, isDirty := n.durablePages[index]; !isDirty {
		n.durablePages[index] = n.pages[index]
	}
	n.pages[index] = replacement
}

func (n *inode) copyPage(index int) *page {
	duplicate := new(page)
	if n.pages[index] != nil {
		*duplicate = *n.pages[index]
	}
	return duplicate
}

func (n *inode) resizeFile(sizeBytes int64) {
	pageCount := int(AlignUp(sizeBytes) / BlockBytes)
	n.pages = append(n.pages, make([]*page, max(pageCount-len(n.pages), 0))...)[:pageCount]
	if tailBytes := sizeBytes % BlockBytes; sizeBytes < n.sizeBytes && tailBytes != 0 {
		last := n.copyPage(pageCount - 1)
		clear(last[tailBytes:])
		n.pages[pageCount-1] = last
	}
	n.sizeBytes = sizeBytes
}

type memoryFile struct {
	memory        *Memory
	node          *inode
	path          string
	generation    uint64
	isDirect      bool
	isClosed      bool
	hasFailedSync bool
}

// runOperation checks the handle and the alignment of data and offset, and then runs body.
func (f *memoryFile) runOperation(operation Operation, data []byte, offset int64, body func() error) error {
	return f.memory.runOperation(operation, f.path, func() error {
		if f.isClosed || f.generation != f.memory.generation {
			return fs.ErrClosed
		}
		address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
		if offset < 0 || f.isDirect && len(data) > 0 && (address|uintptr(offset)|uintptr(len(data)))%BlockBytes != 0 {
			return syscall.EINVAL
		}
		return body()
	})
}

// chargeSpace accounts for a change of the file's allocation by addedBytes.
func (f *memoryFile) chargeSpace(addedBytes int64) error {
	if f.node.isRemoved {
		return nil
	}
	if addedBytes > 0 && f.memory.usedBytes+addedBytes > f.memory.capacityBytes {
		return syscall.ENOSPC
	}
	f.memory.usedBytes += addedBytes
	return nil
}

func (f *memoryFile) growFile(sizeBytes int64) error {
	if sizeBytes <= f.node.sizeBytes {
		return nil
	}
	err := f.chargeSpace(sizeBytes - f.node.sizeBytes)
	if err == nil {
		f.node.resizeFile(sizeBytes)
	}
	return err
}

func (f *memoryFile) ReadAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, data, offset, func() error {
		for end := min(offset+int64(len(data)), f.node.sizeBytes); offset < end; {
			part := data[count : count+int(min(end-offset, BlockBytes-offset%BlockBytes))]
			if source := f.node.pages[offset/BlockBytes]; source != nil {
				copy(part, source[offset%BlockBytes:])
			} else {
				clear(part)
			}
			count, offset = count+len(part), offset+int64(len(part))
		}
		return nil
	})
	if err == nil && count < len(data) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, data, offset, func() error {
		if f.memory.lacksSpaceToCopy(len(data)) {
			return syscall.ENOSPC
		}
		if err := f.growFile(offset + int64(len(data))); err != nil {
			return err
		}
		node := f.node
		for count < len(data) {
			index := int(offset / BlockBytes)
			if err := f.chargeSpace(countHoleBytes(node.pages[index : index+1])); err != nil {
				return err
			}
			node.replacePage(index, node.copyPage(index))
			copiedBytes := copy(node.pages[index][offset%BlockBytes:], data[count:])
			count, offset = count+copiedBytes, offset+int64(copiedBytes)
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) Sync() error {
	return f.runOperation(OperationSync, nil, 0, func() error {
		if len(f.node.durablePages) > 0 && f.memory.lacksSpaceToCopy(BlockBytes) {
			allocatedBytes := f.node.getAllocatedBytes()
			for index, durable := range f.node.durablePages {
				f.node.pages[index] = durable
			}
			if !f.node.isRemoved {
				f.memory.usedBytes += f.node.getAllocatedBytes() - allocatedBytes
			}
			f.node.durablePages, f.hasFailedSync = nil, true
		}
		if f.hasFailedSync {
			return syscall.ENOSPC
		}
		f.node.durablePages, f.node.durableSizeBytes = nil, f.node.sizeBytes
		return nil
	})
}

func (f *memoryFile) Allocate(sizeBytes int64) error {
	return f.runOperation(OperationAllocate, nil, 0, func() error { return f.growFile(sizeBytes) })
}

func (f *memoryFile) PunchHole(offset, sizeBytes int64) error {
	return f.runOperation(OperationRemove, nil, offset, func() error {
		if (offset|sizeBytes)%BlockBytes != 0 || offset+sizeBytes > f.node.sizeBytes {
			return syscall.EINVAL
		}
		first, end := int(offset/BlockBytes), int((offset+sizeBytes)/BlockBytes)
		freedBytes := sizeBytes - countHoleBytes(f.node.pages[first:end])
		for index := first; index < end; index++ {
			f.node.replacePage(index, holePage)
		}
		return f.chargeSpace(-freedBytes)
	})
}

func (f *memoryFile) Truncate(sizeBytes int64) error {
	if sizeBytes == 0 {
		return f.runOperation(OperationAllocate, nil, 0, func() error {
			if !f.node.isRemoved {
				f.memory.usedBytes -= f.node.getAllocatedBytes()
			}
			f.node.resizeFile(0)
			f.node.durablePages, f.node.durableSizeBytes = nil, 0
			return nil
		})
	}
	return f.runOperation(OperationRemove, nil, 0, func() error {
		if !f.node.isRemoved || sizeBytes > f.node.sizeBytes {
			return syscall.EINVAL
		}
		f.node.resizeFile(sizeBytes)
		return nil
	})
}

func (f *memoryFile) GetSize() (int64, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return f.node.sizeBytes, nil
}

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	f.isClosed = true
	return nil
}
