package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// FindChainedLog returns the log that the segments of tenant make, with all of its appends evicted, or nil if the
// tenant has no segment. It verifies the head, which no committed entry may have named.
func (a *Archive) FindChainedLog(tenant *metadatapb.Tenant) (*groupstate.Log, error) {
	heads, err := a.findHeads(tenant)
	if err != nil {
		return nil, err
	}
	if len(heads) == 0 {
		return nil, a.CheckCreated() // An unmounted directory has no segments either.
	}
	head := heads[len(heads)-1]
	for _, block := range slices.Concat(head.listBlocks(head.KeyBlocks), head.ListAppendBlocks()) {
		if _, err := a.ReadBlock(block); err != nil {
			return nil, err
		}
	}
	var merged History
	for _, candidate := range heads { // Segments can have expired by the trim and the key horizon of any of them.
		merged.includePart(candidate.Part)
	}
	log, link := merged.Log, head.getLink()
	end := DecodeBoundary(link.End)
	log.EndOffset, log.EndByte, log.LastTime = end.Offset, end.Byte, max(log.LastTime, link.LastTime)
	progress := groupstate.Progress{End: end} // The next upload exports the keys again.
	log.Archive = &groupstate.Archive{Head: getSegmentID(link), Chained: progress, Uploaded: progress, LocalStart: end}
	return &log, nil
}
