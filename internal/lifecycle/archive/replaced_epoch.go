package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// FindUnreplacedEnd returns the end offset of the tenant's earlier objects, if an epoch has discarded them although
// its log can have their records, and the uploads of that log have not caught up. Otherwise it returns 0.
// packed is as in FindHistory.
func (h *History) FindUnreplacedEnd(packed []Part) (endOffset uint64, _ error) {
	if !slices.ContainsFunc(h.tenant.Epochs, (*metadatapb.LogEpoch).GetNeedsSegment) || h.GetCompleteTime() != 0 {
		return 0, nil
	}
	heads, err := h.chain.Archive.findNewestSegments(h.tenant.Id, "", func(s segment) bool { return s.LogEpoch != metadata.GetLogEpoch(h.tenant) })
	for _, head := range heads {
		endOffset = max(endOffset, head.EndOffset)
	}
	for _, part := range packed {
		if part.LogEpoch != metadata.GetLogEpoch(h.tenant) {
			endOffset = max(endOffset, part.EndOffset)
		}
	}
	return endOffset, err
}
