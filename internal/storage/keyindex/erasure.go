package keyindex

import "slices"

// erasureState is the part of Index that removes the keys of dropped logs from its files.
type erasureState struct {
	isErased     func(logID uint64) bool // Nil unless an erasure runs.
	erasedRun    *run                    // The input of the last merge that the erasure started.
	removalCount int                     // Of the files that are being removed.
}

// SetErasedLogs makes the index rewrite, one at a time, the runs that have dead keys of the logs for
// which isErased returns true. nil ends that.
func (x *Index) SetErasedLogs(isErased func(logID uint64) bool) {
	if x.isErased, x.erasedRun = nil, nil; isErased != nil {
		x.isErased = func(logID uint64) bool { return isErased(logID &^ streamsBit) }
	}
	x.scheduleMergePlanning()
}

// HasErasedKeys reports whether a file may still hold dead keys of the logs of SetErasedLogs.
func (x *Index) HasErasedKeys() bool {
	isBuilding := slices.ContainsFunc(x.builds, func(b *build) bool { return slices.ContainsFunc(b.droppedLogs, x.isErased) })
	return isBuilding || x.removalCount > 0 || slices.ContainsFunc(x.openRuns, x.needsErasure)
}

func (x *Index) needsErasure(r *run) bool {
	for _, index := range r.deadIndexes {
		if r.sections[index].keyCount > 0 && x.isErased(r.sections[index].logID) {
			return true
		}
	}
	return false
}

func (x *Index) planErasure() {
	if x.isErased == nil || slices.Contains(x.runs, x.erasedRun) && x.erasedRun.merging {
		return
	}
	if index := slices.IndexFunc(x.runs, func(r *run) bool { return !r.merging && x.needsErasure(r) }); index >= 0 {
		x.erasedRun = x.runs[index]
		x.startMerge([]*run{x.erasedRun})
	}
}

// delaysErasure reports whether a running erasure waits for the merge of inputs, which only the I/O scheduler then limits.
func (x *Index) delaysErasure(inputs []*run) bool {
	return x.isErased != nil && slices.ContainsFunc(inputs, x.needsErasure)
}
