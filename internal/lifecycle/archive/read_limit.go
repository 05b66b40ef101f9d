package archive

import "fmt"

// ReadLimitError reports a read that needs more memory than the limit of WithReadLimit.
type ReadLimitError struct{ SizeBytes int }

func (e *ReadLimitError) Error() string {
	return fmt.Sprintf("a read of %d bytes exceeds its limit", e.SizeBytes)
}

// WithReadLimit returns a view that fails with a ReadLimitError instead of holding more than limitBytes of blocks.
func (a *Archive) WithReadLimit(limitBytes int) *Archive {
	limited := *a
	limited.readLimitBytes = limitBytes
	return &limited
}

// MeasureBlocks returns the memory that the contents of blocks take. Pages of keys are hashes, which hardly compress.
func MeasureBlocks(blocks ...Block) (sizeBytes int) {
	for _, block := range blocks {
		sizeBytes += max(block.GetStoredBytes(), int(min(block.SizeBytes, maxFrameBytes)))
	}
	return sizeBytes
}

func (a *Archive) checkReadLimit(blocks ...Block) error {
	if sizeBytes := MeasureBlocks(blocks...); a.readLimitBytes != 0 && sizeBytes > a.readLimitBytes {
		return &ReadLimitError{sizeBytes}
	}
	return nil
}
