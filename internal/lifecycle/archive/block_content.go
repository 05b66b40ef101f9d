package archive

import "github.com/hollowmere/fairlog/internal/storage/record"

// BlockContent is the content of a block from History.IterateBlocks.
type BlockContent struct {
	KeyPage []byte // Nil unless the block has keys.
	Data    []byte // The stored form of Appends.
	Appends []record.Append
}

// ReadContent reads a block of keys or of appends.
func (a *Archive) ReadContent(block Block) (content BlockContent, err error) {
	if block.Start == nil {
		content.KeyPage, err = a.ReadKeyPage(block)
	} else {
		content.Data, content.Appends, err = a.ReadAppends(block)
	}
	return content, err
}
