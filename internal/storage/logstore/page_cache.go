package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// pageBytes is large enough that the readers of many logs share one read of an index file.
const pageBytes = 64 << 10

type pageID struct{ tableNumber, index uint64 }

// pageCache holds pages of index files. It is safe for concurrent use.
type pageCache = lru.Cache[pageID, []byte]

func newPageCache(sizeBytes int) *pageCache {
	pages, _ := lru.New[pageID, []byte](max(sizeBytes/pageBytes, 2*maxInputCount)) // It fails only for a size below 1.
	return pages
}

// readIndex fills destination from an index file.
func (c *fileCache) readIndex(number, fileOffset uint64, destination []byte) error {
	if c.directory.pages == nil {
		return c.readFile(cachedFile{number: number}, fileOffset, destination)
	}
	for len(destination) > 0 {
		page, err := c.loadPage(pageID{number, fileOffset / pageBytes})
		if err != nil {
			return err
		}
		if fileOffset%pageBytes >= uint64(len(page)) {
			return fmt.Errorf("%w: index file %d is truncated below offset %d", vfs.ErrCorrupt, number, fileOffset)
		}
		copiedBytes := copy(destination, page[fileOffset%pageBytes:])
		destination, fileOffset = destination[copiedBytes:], fileOffset+uint64(copiedBytes)
	}
	return nil
}

// loadPage returns a page, which is shorter than pageBytes at the end of its file.
func (c *fileCache) loadPage(id pageID) ([]byte, error) {
	if page, isCached := c.directory.pages.Get(id); isCached {
		return page, nil
	}
	file, err := c.openFile(cachedFile{number: id.tableNumber})
	if err != nil {
		return nil, err
	}
	buffer := spanBuffers.Get().(*[stepBytes]byte)
	defer spanBuffers.Put(buffer)
	readBytes, err := file.ReadAt(buffer[:pageBytes], int64(id.index*pageBytes))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read index file %d at offset %d: %w", id.tableNumber, id.index*pageBytes, err)
	}
	c.indexCost.Bytes += readBytes
	c.indexCost.OperationCount++
	page := bytes.Clone(buffer[:readBytes])
	c.directory.pages.Add(id, page)
	return page, nil
}
