package leader

import (
	"sort"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// An append replaces the fence of its key in the key index. An upload that ends before that append still needs the
// fence, so the leader keeps it until the append is archived.

// maxReplacedFenceCount covers an upload's delay at fenceRate. Beyond it, a restore that lacks an append can also lack
// the fence that the append replaced.
const maxReplacedFenceCount = 1 << 16

type replacedFence struct {
	keyindex.Fence
	offset uint64 // Of the append.
}

func (t *tenant) findReplacedFences(offset uint64) []replacedFence {
	return t.replacedFences[sort.Search(len(t.replacedFences), func(index int) bool { return t.replacedFences[index].offset >= offset }):]
}

// recordReplacedFence follows the assignment of op's offsets.
func (op *operation) recordReplacedFence() {
	t := op.tenant
	t.replacedFences = t.findReplacedFences(t.getApplied().GetArchive().Uploaded.End.Offset)
	if t.set.metadata.GetArchiveID() != "" && len(t.replacedFences) < maxReplacedFenceCount {
		fence := keyindex.Fence{Key: keyindex.Key{Hash: op.key.Hash, Prefix: op.key.Prefix}, CommitTime: int64(op.request.FenceToken)}
		t.replacedFences = append(t.replacedFences, replacedFence{fence, op.firstOffset})
	}
}

// ListReplacedFences returns the fences that this term's unarchived appends from offset on have replaced.
func (term *Term) ListReplacedFences(logID, offset uint64) (fences []keyindex.Fence) {
	t := term.tenantsByLog[logID]
	if t == nil {
		return nil
	}
	if t.replacedFences = t.findReplacedFences(t.getApplied().GetArchive().Uploaded.End.Offset); len(t.replacedFences) == 0 {
		t.replacedFences = nil
	}
	for _, replaced := range t.findReplacedFences(offset) {
		fences = append(fences, replaced.Fence)
	}
	return fences
}
