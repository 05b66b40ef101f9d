package logstore

import (
	"fmt"
	"sort"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// blockHandlesPerPage block handles are read at once.
	blockHandlesPerPage = vfs.BlockBytes / blockHandleBytes
	// blockReadBytes is the most that a cursor reads ahead in a section.
	blockReadBytes = 4 * vfs.BlockBytes
)

// cursor iterates over the entries of one log, first in tables and then in the open memtable. It does no
// I/O for a memtable, so with no other table it can run on the loop.
type cursor struct {
	blockDecoder
	files       *fileCache
	incarnation uint64
	tables      []*table // Those not yet visited, oldest first.
	log         *logView // If it is not nil, a snapshot whose entries in the open memtable are not visited yet.

	// The current source is section, in memtable or, if that is nil, in the index file with tableNumber.
	section     section
	memtable    *memtable
	slots       []uint32 // The first slots of the remaining appends in memtable, the next one last. Read-only.
	slotBuffer  []uint32 // Holds slots for a memtable without a slotOrder.
	tableNumber uint64
	blockIndex  int
	blockCount  int

	blockHandlePage      []byte
	blockHandlePageIndex int
	blocks               []byte // Bytes of the index file from blocksPosition on.
	blocksPosition       uint64
}

// seekOffset moves to the entry that contains offset, or to the first entry above it. It returns
// false if there is none.
func (c *cursor) seekOffset(offset uint64) (bool, error) {
	isPassed := func(b Boundary) bool { return b.Offset <= offset }
	found, err := c.seekBlock(isPassed)
	for found && err == nil && isPassed(c.entry.end) {
		found, err = c.advance()
	}
	return found, err
}

// seekBlock moves to the first entry of the block in which isPassed becomes false. It returns false
// if isPassed holds at the end of the log. isPassed must be monotonic.
func (c *cursor) seekBlock(isPassed func(Boundary) bool) (bool, error) {
	if !c.selectSource(isPassed) {
		return false, nil
	}
	if c.memtable != nil {
		c.seekSlot(isPassed)
		return true, nil
	}
	low, high := 0, c.blockCount-1
	for low < high {
		middle := (low + high + 1) / 2
		found, err := c.readBlockHandle(middle)
		if err != nil {
			return false, err
		}
		if isPassed(found.start) {
			low = middle
		} else {
			high = middle - 1
		}
	}
	if err := c.loadBlock(low); err != nil {
		return false, err
	}
	return true, c.decodeNext()
}

// selectSource moves to the first remaining source whose end is not passed.
func (c *cursor) selectSource(isPassed func(Boundary) bool) bool {
	c.blockHandlePage, c.blocks, c.slots = c.blockHandlePage[:0], c.blocks[:0], nil
	for len(c.tables) > 0 {
		candidate := c.tables[0]
		c.tables = c.tables[1:]
		found, index, exists := candidate.findSection(c.incarnation)
		if !exists || isPassed(found.end) {
			continue
		}
		c.section, c.memtable = found, candidate.memtable
		c.tableNumber, c.blockCount = candidate.number, int(c.section.blockHandleCount)
		if c.memtable != nil && index >= 0 {
			if order := c.memtable.order.Load(); order != nil {
				c.slots = order.getNumbers(index)
			}
		}
		return true
	}
	if c.log == nil || c.log.memtable == nil || isPassed(c.log.end) {
		return false
	}
	c.section, _ = c.log.findSection(c.log.memtable)
	c.memtable, c.blockCount = c.log.memtable, 0
	return true
}

// seekSlot moves to the last entry of the current memtable whose start is passed, or else to the first.
func (c *cursor) seekSlot(isPassed func(Boundary) bool) {
	c.reset(block{})
	if c.slots == nil {
		c.followLinks(isPassed)
	} else {
		c.searchOrder(isPassed)
	}
	c.loadNextSlot()
}

func (c *cursor) followLinks(isPassed func(Boundary) bool) {
	c.slotBuffer = c.slotBuffer[:0]
	for number := c.section.lastSlot; number != 0; {
		c.slotBuffer = append(c.slotBuffer, number)
		found := c.memtable.getSlot(number)
		if number = found.previous; isPassed(found.start) {
			break
		}
	}
	c.slots = c.slotBuffer
}

// searchOrder removes the passed appends from slots, which has the whole section. Usually there is none.
func (c *cursor) searchOrder(isPassed func(Boundary) bool) {
	c.memtable.prefetchLastSlots(c.slots)
	isSlotPassed := func(index int) bool { return isPassed(c.memtable.getSlot(c.slots[index]).start) }
	if second := len(c.slots) - 2; second >= 0 && isSlotPassed(second) {
		c.slots = c.slots[:sort.Search(second, isSlotPassed)+1]
	}
}

func (c *cursor) loadNextSlot() {
	last, end := len(c.slots)-1, c.section.end
	if last%cpucache.BatchSize == 0 {
		c.memtable.prefetchLastSlots(c.slots[:last])
	}
	if last > 0 {
		end = c.memtable.getSlot(c.slots[last-1]).start
	}
	c.memtable.loadEntry(&c.entry, c.slots[last], end)
	c.slots = c.slots[:last]
}

// advance moves to the next entry. It returns false at the end of the log.
func (c *cursor) advance() (bool, error) {
	if c.hasNext() {
		return true, c.decodeNext()
	}
	if len(c.slots) > 0 {
		c.loadNextSlot()
		return true, nil
	}
	previousEnd := c.entry.end
	var err error
	if c.blockIndex+1 < c.blockCount {
		if err = c.loadBlock(c.blockIndex + 1); err == nil {
			err = c.decodeNext()
		}
	} else {
		var found bool
		if found, err = c.seekOffset(previousEnd.Offset); !found {
			return false, err
		}
	}
	if err == nil && c.entry.start.Offset != previousEnd.Offset {
		err = fmt.Errorf("%w: index entry at offset %d follows offset %d", vfs.ErrCorrupt, c.entry.start.Offset, previousEnd.Offset)
	}
	return err == nil, err
}

func (c *cursor) readBlockHandle(index int) (blockHandle, error) {
	if pageIndex := index / blockHandlesPerPage; len(c.blockHandlePage) == 0 || pageIndex != c.blockHandlePageIndex {
		first := pageIndex * blockHandlesPerPage
		c.blockHandlePage, c.blockHandlePageIndex = resizeBuffer(c.blockHandlePage, min(blockHandlesPerPage, c.blockCount-first)*blockHandleBytes), pageIndex
		if err := c.files.readIndex(c.tableNumber, c.section.blockHandlePosition+uint64(first*blockHandleBytes), c.blockHandlePage); err != nil {
			return blockHandle{}, err
		}
	}
	found, isValid := decodeBlockHandle(c.blockHandlePage[index%blockHandlesPerPage*blockHandleBytes:])
	if !isValid || found.blockPosition > c.section.blockHandlePosition || uint64(found.blockBytes) > c.section.blockHandlePosition-found.blockPosition {
		return blockHandle{}, fmt.Errorf("%w: block handle %d at position %d of index file %d fails verification",
			vfs.ErrCorrupt, index, c.section.blockHandlePosition, c.tableNumber)
	}
	return found, nil
}

func (c *cursor) loadBlock(index int) error {
	c.blockIndex = index
	found, err := c.readBlockHandle(index)
	if err != nil {
		return err
	}
	if found.blockPosition < c.blocksPosition || found.blockPosition+uint64(found.blockBytes) > c.blocksPosition+uint64(len(c.blocks)) {
		readBytes := max(uint64(found.blockBytes), min(blockReadBytes, c.section.blockHandlePosition-found.blockPosition))
		c.blocks, c.blocksPosition = resizeBuffer(c.blocks, int(readBytes)), found.blockPosition
		if err := c.files.readIndex(c.tableNumber, c.blocksPosition, c.blocks); err != nil {
			return err
		}
	}
	data := c.blocks[found.blockPosition-c.blocksPosition:][:found.blockBytes]
	if computeChecksum(data) != found.blockChecksum {
		return fmt.Errorf("%w: block at position %d of index file %d fails its checksum", vfs.ErrCorrupt, found.blockPosition, c.tableNumber)
	}
	c.reset(block{start: found.start, data: data})
	return nil
}

// resizeBuffer returns a buffer of sizeBytes with unspecified content, and reuses buffer if it can.
func resizeBuffer(buffer []byte, sizeBytes int) []byte {
	if cap(buffer) < sizeBytes {
		return make([]byte, sizeBytes)
	}
	return buffer[:sizeBytes]
}
